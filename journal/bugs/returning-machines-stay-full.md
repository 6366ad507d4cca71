# Machines that return with many routers stay full, and their restarts miss 45 s

    Findings: new
    Status: open
    Test: none. It needs a table of 2,400 floodfills on real, shared cores, which one machine cannot hold

In [two rehearsals](../measurements/large-table-rehearsal.md) with 5,000 real routers, 20 to a core, three machines lost power and returned. Seven in ten of their addresses missed promise 4, and messages to them failed after the excuse had ended.
Starting, checking the table and answering every other floodfill's ping took more CPU than those machines had. A router with a core of its own needs 3 to 5 s for all of it.

The entry has the figures, and what is left to try.
