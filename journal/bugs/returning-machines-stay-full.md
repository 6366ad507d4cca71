# Machines that return with many routers are full, and some restarts miss 45 s

    Findings: new
    Status: open
    Test: none fails any longer. FullTableTest has the causes that are cured, and scenarios/starved/returning-machines.json shows them together. What is left needs real machines

In [three rehearsals](../measurements/large-table-rehearsal.md) with 5,000 real routers, 20 to a core, three machines lost power and returned. Two thirds of their addresses missed promise 4, and messages to them failed after the excuse had ended.
Checking the table, merging lists of relays and answering every other floodfill's ping took more CPU than those machines had, and a starved router took its own lag for others' silence.

**[Those are cured](../decisions/a-restart-with-the-full-table.md).** In the fourth rehearsal 69 of 1,842 restarts missed. The machines were still 94% busy while they started their routers, since a start takes 2 CPU-seconds.

- Of the 63 that were reached at all, 61 had restarted during a partition, or under 12 s before it. Most were ready after 37 to 54 s. They ran under `nice`, behind 80 floodfills.
- **Six were ready within 20 s, and still not reached** for 45 to 106 s. That was not traced. The slowest had one lease for 85 s, although two more of its inbound tunnels were in service, and its prober found that lease each time.
- The benchmark probes a restarted router from another on the same machine, so both ends were starved.

## In the run of 40,000

[That run](../measurements/forty-thousand-again.md) reported 28 misses of 14,578, with a median of 7.1 s and a p99 of 32.

- **Four are real,** and took 46 to 55 s. Three were on one machine. They were ready after 18, 25, 45 and 50 s.
- **24 were never probed.** They belong to six routers, and were ready after 4 to 31 s. `Driver.resume` chose each router's prober when the machine returned, and ignored the plan's later faults.
  Churn had killed the prober of each of the three pairs. So nothing is known of whether they could be reached.

The benchmark now takes a prober that the plan leaves alone (`PlanTest.aMachineThatReturns…`). It is still on the same machine, since no other knows of the return.

## With a table of 3,840

In [the second rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-second), 227 of 2,065 missed it. 177 were on a machine whose host withheld up to two thirds of its time. The other 50 had empty disks, and met a partition. The two sound machines that kept their disks had none.
In [the third](../measurements/rehearsal-with-hot-addresses.md#the-third), 106 of 2,140 did. All had empty disks, and met the partition on machines that their own starts had filled.
In [the fourth](../measurements/rehearsal-with-hot-addresses.md#the-fourth), 172 of 2,188 did so, most of them with their disks.
