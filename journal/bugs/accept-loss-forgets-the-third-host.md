# A loss was accepted without the third host, which then erased the last copy of a tip

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest.aLossIsNotAcceptedWithoutTheThirdHost, SeatTest
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** Hosts 1 and 2 lost their disks while host 3 was off. `publish --accept-loss` opened them. When host 3 started, it erased an overdue tip that they lacked.

**Cause.** The first two keys name no third seat, so their empty disks made a group of two. Serving, they then [took their lack for an erasure](damaged-host-erases-the-sound-copy.md).

**Fix.** Accepting a loss first tells the hosts of every seat that the folder knows to be held, and so waits for its host.
A copy of the folder from before the founding can still open the two alone. So hosts also do not count their lack against a seat that was vacant when they caught up, until they have seen it serve.

**That second guard was at first only in memory.** After an `add-host` that was never published, the two opened alone. Both restarted once they had heard of the third, which then erased the tip.
`twoHostsThatOpenedWithoutTheThirdRememberThatWhenTheyRestart` lost it at f14d457b. The file `view` now lists such seats, in the same write that fills them. Earlier versions read it, and their files list none.

`--accept-loss` does not wait for a key that the folder has never seen started, since it may never be. That host's mail is copied when it is back.

**What it costs.** If the third key was never started, and the folder has not published since `init` or since bac96f4a, it must be started or replaced before a loss can be accepted.
