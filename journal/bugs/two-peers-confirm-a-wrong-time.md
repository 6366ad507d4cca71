# The two quickest peers could confirm a wrong time

    Findings: new
    Status: fixed
    Test: NetworkClockTest

**How it showed.** By reading the cure for [a paused machine](paused-machine-keeps-wrong-time.md). A router whose time is in doubt asks 14 peers, and the first two answers could end the doubt.
Two liars could do that, or two machines on the same host that were paused with it. It then handed over the messages that it had held back.

**Fix.** It takes over half a quorum, which is five in all but small networks. Two are enough only 2 s after the first answered ping, when the others have had their turn.

**Cost.** A doubt lasts until the fifth answer, or about 2 s longer where few peers answer. A hostile guard can cause one a minute.

**A test was replaced.** `twoPeersConfirmATimeThatIsInDoubt` required the old behaviour.

**Rerun.** The unit tests, and `PausedMachineTest` on four seeds. No liar was played in a whole network.

**Attacked.** By reading only. Two liars are still enough for whoever can also delay the honest answers for 2 s. They can confirm only the time that the router already had.
