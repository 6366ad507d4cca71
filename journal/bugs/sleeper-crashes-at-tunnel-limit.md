# A sleeping router crashed when an upload had taken another destination's tunnels

    Findings: new
    Status: fixed
    Test: SleepTest.aDestinationWhoseTunnelsAnUploadHasTakenWaitsForTheNextCall
    Found by: a model testing the core, at bac96f4a

**How it showed.** On `--sleep --max-tunnels 8`, one application uploaded for 50 s and a second then sent 100 bytes. The router exited, with all that waited. It took 64 applications with the default limit.

**Cause.** A destination is admitted when it is opened, but gets tunnels only when a call needs it. A busy pool grows into all free tunnels meanwhile, and the refusal was taken for impossible.

**Fix.** The destination goes on waiting, as it does between calls. The next call hosts all that wait before any can grow. None of its messages has been accepted, so no deadline runs.

**What lost.** Keeping four tunnels free for each open destination would slow every upload for the sake of idle ones, and a pool for transfers can pass the limit anyway. It was not built.

**Cost.** Such a message waits for the next call.
