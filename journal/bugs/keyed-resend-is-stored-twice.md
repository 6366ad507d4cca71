# A throwaway's keyed resend was stored twice after its router restarted

    Status: fixed
    Test: LibrariesIT.aThrowawaysKeyStillCountsAfterItsRouterHasRestarted
    Found by: a model testing b664abbb

A sender without a name had its router killed, and sent its `unknown` messages again with their keys, as the guide says. 26 of 1,000 were shown twice.

**The cause.** Keys count for one sender, and both libraries silently opened a new throwaway when they connected again.

**The cure.** `open` takes a `secret`, from which the router derives a throwaway's keys. The libraries draw one for each `open` of the program's, and keep it only in memory.
Refusing a key that an earlier address has used would have left the sender with no way to settle its message. Java's `Client` never connects again by itself, and its guide now says that a resend needs the same address.

**The cost.** A throwaway's peers can link what it sent before its router's restart with what it sends after, and see the pause, as they can for a name.
