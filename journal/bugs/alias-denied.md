# A `.b32.i2p` name was not found while its owner was online

    Findings: new
    Status: fixed
    Test: AliasReplicasTest

**How it showed.** In an attack on the cure of [false denials](false-not-found.md). Both tests failed on each of three seeds.

| cause | fix |
| --- | --- |
| A restarted floodfill denies after 24 s, but an owner stored its alias only every 30 to 90 s | It stores it every 5 to 15 s, and again within 4.5 s unless most floodfills acknowledge. The back-off is gone |
| Nine denials of sixteen were enough, and eight of those floodfills never hold the alias | Only the nearest eight count |
| A denial still counted when the table had changed since | The table must also be settled at the verdict |
| When many relays die, a reader in a small network skips most floodfills as possible guards. Its nearest eight were then not the owner's | One denial must come from a floodfill that nobody skips, and that is among the table's nearest eight |

The last two were found because the test still failed on three seeds of four.

**Cost.** Six times as many stores for each SAM session: eight in 10 s. A name that does not exist times out more often while floodfills fail.
The stores turned out to be a quarter of a SAM router's bytes, and [were replaced by checks](../decisions/upkeep.md).

**Not shown.** Lease lookups skip floodfills in the same way. I tried the last cause on them, on ten seeds, with and without a stalled owner, and got no false answer, so they are unchanged.

**Rerun.** The tests, in virtual time, the second on eight seeds. It was not run on real processes.

**Attacked.** By reading only. A change of the table stays unsettled for longer than a lookup lasts, so an earlier denial cannot count by that way. But `saidNo` is kept when the day changes. A lookup that is still open at midnight
can count denials of yesterday's slot against today's, and does not ask those floodfills again. It was not reproduced.
