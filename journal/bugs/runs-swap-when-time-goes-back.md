# The mail of two runs changed places if the network's time went back

    Findings: K40
    Status: fixed
    Test: MailboxStoriesTest.mailOfTwoRunsKeepsItsOrderWhenTheNetworksTimeGoesBack
    Found by: a model reading the code, at bac96f4a

Streams of two runs are ordered by the times at which their epochs began. Within the 3 s that a synchronised clock may err, a restart within 6 s of an epoch's first record was enough.

**Fix.** A run lists the parcels of epochs that have not surely passed, which are mostly none, and begins its own behind them. It asks beside its greeting, so the answer is usually there before its address can be found.
A listing of keys no longer takes an epoch of the future for the present.

Having the first write ask, and be made again if it is behind, would save the wait. But another router could show both copies.

**Cost.** One more short request at each start. Mail that comes before its answer waits for it, at most a round trip.

Routers that have the mailbox at the same time each keep an epoch for an hour, so their streams have no order among each other.
