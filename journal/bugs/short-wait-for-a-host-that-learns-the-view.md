# With one host down and one restarted, a request could give up too early

    Status: fixed
    Test: GroupTest.aHostThatIsDownDoesNotCutShortTheWaitForOneThatIsLearningTheView
    Found by: `LossWarningTest`, which failed now and then on busy cores

**How it showed.** A source was told that the servers were catching up, though one served and the other would have matched it.

**Cause.** A request waits only two retries' time if every silent host has been silent before. But the serving host may first hear of the other's new run from this very client.
That takes a retry, a round trip and a sync: over the 100 ms of the tests on a busy machine, and over the 2 s of a real network if a round trip takes a second.
The new test makes that second answer slow, and failed as `LossWarningTest` had, with one host where two were due. The rare failure itself was not caught in the act.

**Cure.** Until a request is confirmed, a host that has yet to answer in the client's view gets the full ten seconds.

**What it costs.** A liar that keeps beginning runs can hold an unconfirmed request for that long, as it could by being silent once.
