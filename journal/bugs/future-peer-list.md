# A peer list that was dated in the future never expired

    Findings: K7
    Status: fixed
    Test: FutureListTest

A stranded router followed a list that was dated ten years ahead. Such a list was also the newest for ever, and so the one left with nearly every holder. One bootstrap peer's key thus chose all peers of a wiped router.
This is S25 of [the review](../reviews/internal-reviews.md).

**The cause.** A list's date had a lower bound and no upper one, and a holder that no list named got the newest.

**The fix.** A router that has the network's time keeps no list that is over 6 s ahead. A stranded one has only its wall clock, and allows two days either way. Each holder gets a list from the signer that the others have least often.

**The cost.** A wiped router whose wall clock is over two days behind can no longer use a backup. One that was two days ahead never could.

**What was run.** The tests failed before and pass now, and `PeerBackupTest` still passes. The attack was not run on real processes.

**Attacked.** By reading only, and on other seeds. Both ends of the date are checked, without overflow, and a list that was taken before the clock was synchronised is dropped afterwards. Nothing was found.
