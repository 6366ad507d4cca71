# The replicated store gave up two things that 179b17f6 kept

    Findings: K18
    Status: no fix is possible
    Test: verify/harness/run newsroom --only three_hosts_one_down_others_restart,a_host_shows_an_old_roster_of_two

When the newsroom moved to the store, two rows' stories [were made to ask less](../reviews/changes-after-4aca819d.md), and so went on being reported as kept. Their old claims are back, beside the weaker ones, and both broke with seed 71002.

- **T19.** With one of three hosts down and another restarted, a tip had to be confirmed. It is only "on two disks, not yet confirmed", and provisional, since [a host that has restarted confirms nothing until it has heard both others](one-dead-host-stops-reading.md). The desk still reads it.
- **T54.** With a liar among two hosts, mail had to pass. Two hosts now need each other for everything, so the liar can stop it. The source is told that the tip failed.

Nothing is lost or misreported in either. A cure would change [the store's quorums](../../docs/protocol/store.md). Three other stories also went from two hosts to three, and were not restored: `run_this_again`, `sent_again_after_another_tip` and `a_full_host_heeds_a_removal`.

**A second reader [found both claims wrong for the store](../reviews/one-harness-second-reading.md#t19-and-t54)**, whose design chose this loss of availability, and replaced them. The loss itself remains.

## Can a restarted host confirm while the third is down?

The argument below missed that a machine's memory outlasts its processes. T19 is [cured for a router's restart](restart-beside-a-dead-host.md), and [open for a reboot](reboot-beside-a-dead-host.md).
The status above is T54's: of two hosts, one that does not answer leaves one disk, and a confirmation means two.
A model that wrote none of this agrees about T54. A liar can be silent, and the other host then looks just like an old disk beside a dead host, on whose word [nothing may be sealed](tip-sealed-on-one-hosts-word.md). `179b17f6` let mail pass only by running that risk.

Tried in the model: the receipt of a host that is catching up confirms a write, and reads still wait (`seats.pml` with `-DOPEN_WRITES -DSPARES=1 -DSTARTS=2`). A read then lacks a confirmed record with no double fault.

Letting the serving peer vouch for the restarted disk fails too, as does any other rule between those two. Host A serves, B has restarted, and C is silent.

- In one world C is down, and B has its own disk.
- In the other A was cut off. B and C let A' take its seat, and A' serves with C. B then goes back to a copy of its disk from when it last spoke to A, and reaches only A.

A and B get the same packets in both. In the second, which has one old disk, a record that they confirm is missing from a read of A' and C. So they must not confirm in the first.
Only a bound on time could tell the two apart: a replacement without the old host's consent would have to wait for longer than any restart that is to be vouched for. Dead hosts are the usual reason to replace one, and safety would come to rest on clocks.

**A second reader agrees,** by reading, and without running the model again. The second world needs only one replacement and one old disk, each of which the store promises to survive. These meet it too:

- *Let A vouch that B's disk has all that it last showed.* So has the copy.
- *Let B mark its disk at a clean stop.* Backups are usually taken after one.
- *Make reads wait for B after a replacement.* That moves the outage: a group that has replaced a dead host could no longer spare B.
- *Keep a counter apart from B's disk.* That would tell the worlds apart, but rented machines have none that a snapshot leaves out.
