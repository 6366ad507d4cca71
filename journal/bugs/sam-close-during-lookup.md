# A SAM session that closed during a name lookup dropped what was written

    Findings: new
    Status: fixed
    Test: SamStreamTest, SamDatagramTest

**How it showed.** Found by a tester of the connectors, on real processes. A client connected to a `.b32.i2p` name with `SILENT=true`, wrote, and left. If the lookup took over 100 ms nothing arrived, and neither end was told. That broke R55. Datagrams went the same way.

**Cause.** A closing session waits for its streams, and a stream is made only once the name is found.

**Fix.** `ByteDestination` makes the lookups, and is not flushed while one is pending.

**Cost.** A session that closes during a `NAMING LOOKUP` waits for that too, within the same 15 s.

**What failed.** The tests first passed without the fix, because `FakeRouter` answered the lookups of a closed destination. It now fails them, as the router does.

**Rerun.** The tester's script: 9 of 9 arrived.

**Attacked.** A second reader reran that script, and 9 of 9 arrived. By reading, no check for a flushed session can fall between the end of a lookup and the stream's first message. Datagrams were not run. Nothing was found.
