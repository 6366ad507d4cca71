# SAM called a name unknown when the lookup had only failed

    Findings: new
    Status: fixed
    Test: SamFaultsTest

**How it showed.** A tester of the connectors found it on real processes. `NAMING LOOKUP` said `KEY_NOT_FOUND` of a name that was online while the asker's line was down, and for 72 of 200 lookups that were made at once. That broke R36 and R54.

**Cause.** The bridge turned every failure but a bad address into that result.

**Fix.** Only `not_found` is. The others are `I2P_ERROR`, with the reason in `MESSAGE`.

**Cost.** SAM's specification lists no such result for a lookup, so a client may report it less clearly. **Rerun.** The tester's script, on real processes.

**Attacked.** A second reader reran it. With the line down, and for 72 of 200 lookups at once, the result was `I2P_ERROR`, and never `KEY_NOT_FOUND`. The results of `STREAM CONNECT` were read. Nothing was found.
