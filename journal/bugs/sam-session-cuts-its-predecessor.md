# A SAM client that was run again destroyed what its last run had written

    Findings: new
    Status: fixed
    Test: SamStreamTest

**How it showed.** A tester of the connectors found it on real processes, 3 times of 3. A client wrote 2 MiB, closed its stream and its session in order, and at once made a session with the same keys. The reader got at most 435 KB, and a reset. That broke R55.

**Cause.** To free the keys, `SESSION CREATE` closed a destination that was still sending.

**Fix.** It waits until that has closed by itself. `closeNow` is gone.

**Cost.** The new session can take up to 15 s longer. **Rerun.** The tester's script, on real processes.

**Attacked.** A second reader reran it: 9 of 9 transfers were whole. Two clients that wait for the same keys were only read. Nothing was found.
