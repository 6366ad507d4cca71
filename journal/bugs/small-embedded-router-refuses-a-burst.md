# A small embedded router refused a burst that its client took to be allowed

    Status: fixed
    Test: EmbeddedRouterIT.theSmallestRouterTakesABurstOfLongMessages, SendsAndRequestsIT
    Found by: a model testing b664abbb

With `memoryMib(64)`, 9 of 10 messages of 1 MiB were refused at once.

**The cause.** All three clients of the socket assumed that 8 MiB of sends may wait, and this router lets 3 MiB wait in all.

**The cure.** The reply to `open` has `send_window`, and each client keeps to it.

**The cost.** None. Several connections that each fill their window can still be refused, as the socket's page says.
