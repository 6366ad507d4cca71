# A chat kept a copy of each cleaned file in memory

    Status: fixed
    Test: BotTest.theCopyOfEachFileIsFreedOnceItIsInTheHistory

**Found by** a model testing b664abbb, on real processes.

**How it showed.** Each `/file` of a 12 MB picture left 12 MB until the process ended.

**Cause.** The chat prepared files as a command that ends at once does, and nobody closed the copies. Each also left a shutdown hook.

**Cure.** They are freed once the parts are in the history, or the file is refused. There is one cleaner for the process. It costs nothing.
