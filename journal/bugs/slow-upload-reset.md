# An upload to a slow but steady reader was reset after five minutes

    Findings: new
    Status: fixed
    Test: SpliceTest, ReceiveWindowTest

**How it showed.** Found by a tester of the connectors, on real processes. An upload of 20 MiB to a service that read 1,000 or 2,000 bytes a second was reset after 303 s. That broke R53.

**Cause.** The kernel takes the first megabytes at once, so the window grows to 2 MiB. It then shrank by granting nothing until that surplus had been read. The initiator takes under 64 KiB of credit in five minutes for [a site that holds its visitor](half-closed-streams.md).

**Fix.** A peer that has no credit gets back the first 64 KiB that are read in each minute. The window shrinks only by the rest.

**Not done.** Granting half of what is read would have doubled the lowest rate that works. `SO_SNDBUF` needs no bound: each keepalive makes the router write to the socket again, so it sees what was read.

**Cost.** A window whose reader takes under 64 KiB a minute keeps its size while the sender keeps it full. The quota on windows still bounds that.

**Rerun.** The tester's script: all seven transfers were whole.

**Attacked.** A second reader reran it, and all seven transfers were whole. The window's arithmetic was read, and no rate under 1,000 bytes a second was run. Nothing was found.
