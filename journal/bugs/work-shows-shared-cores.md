# The pace of proofs of work shows that many destinations share a machine

    Findings: K24
    Status: open
    Test: PowDifficultyTest

Someone whom one router has called from more than five destinations for each of its one to three workers can ask them all for proof of work, and see them slow each other. Use separate machines for visits that must not be linked.

**How it showed.** By arithmetic, as what is left of [the work that filled the router's thread](work-fills-the-thread.md). The linking was not tried.

**Cause.** A worker tries about two million stamps a second, each destination asks for 400,000, and the SOCKS proxy keeps 24.

**Why no cure was kept.** If `n` destinations can together ask for more than the machine does, one of them slows when the others work, and its peer can time that. So each would need a fixed pace of at most an `n`th of the slowest machine: 80,000 a second for 24, and 30,000 for the 64 that a router may have.
A flood that shuts honest senders out would then cost a fifth, or a thirteenth, as much. And [the line links two destinations](visitors-share-memory.md) with less effort.

**Attacked.** A second reader agrees with the arithmetic, and leaves this open. A fixed pace is a cure with a price, so it is not shown that none is possible. The price would be paid for nothing while the line links the same destinations, so the two belong in one mode that divides everything.

**Tried.** At 30,000 stamps a second `norDoAsManyAsTheProxyKeepsAskMoreThanItsWorkersCanDo` passes, and two other tests of `PowDifficultyTest` fail. Each honest sender can then bid a thirteenth as much. It was not kept, since `SharedLineTest` links the same visits.
