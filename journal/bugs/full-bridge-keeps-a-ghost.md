# A server's dead session kept it out of a full bridge

    Status: fixed
    Test: BridgeTest.aServerWhoseMachineWasResetTakesItsOwnPlaceOnAFullBridge
    Found by: a model testing b664abbb

**How it showed.** After its machine's reset, a server behind a bridge that was exactly full was told so, and was reached only 49 to 61 s after its start.

**Cause.** Room was counted before the earlier run's session was looked for, and that counts as connected for up to a minute.

**Fix.** A silent session with the same claim gives up its place first. A hello that may be a replay still disconnects nobody.

**Cost.** None.
