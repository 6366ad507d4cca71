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
