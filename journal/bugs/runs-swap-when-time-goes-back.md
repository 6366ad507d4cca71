# The mail of two runs changes places if the network's time goes back

    Findings: K40
    Status: open
    Test: HostedMailTest.mailOfTwoRunsKeepsItsOrderWhenTheNetworksTimeGoesBack
    Found by: a model reading the code, at bac96f4a

Each stream keeps its order, since it has one writer. Streams of two runs are ordered by the times at which their epochs began. Within the 3 s that a synchronised clock may err, that takes a restart within 6 s of an epoch's first record.

A run could read the newest epoch before its first write. That puts a round trip before the first receipt after each restart, which `aLargeMailboxTakesMailBeforeItsWholeFileHasBeenRead` forbids for the sake of promise 4. Or its first write could ask for that epoch, and be made again if it is behind. Neither has been tried.
