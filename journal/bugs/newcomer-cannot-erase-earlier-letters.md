# A thread that a newcomer deletes keeps its earlier letters on the hosts

    Findings: new
    Status: open
    Test: DeskSafetyTest

A journalist who joined in the middle of a thread deletes it. The letters from before they joined stay on the hosts until they expire, or until a colleague who has them deletes the thread too.
The phrase still opens the earlier replies, and a colleague can still fetch the earlier tips. Nothing is lost.

**How it showed.** Found by a tester of the clients, on real processes. `nobodyFetchesAThreadThatANewcomerHasDeleted` shows it.

**Why it is open.** [The desk no longer says that those letters are erased](newcomer-told-thread-is-erased.md), so nothing that the hosts have confirmed as erased is fetched again, which is how T25 is worded.
But T25 stands for the guide and the help, which promised it of the whole thread. That cure narrowed both and added a warning, and its second reader judged that this does not keep the promise.
Nor is the warning certain. By the code, it is missing if the source could not see the earlier tips, and so began the numbers again.

**Cause.** A letter's delete token is random, and is sealed inside it to the journalists of its time.

**What has not been tried.** Each tip could carry the tombstones of the thread's earlier letters, which changes its format, and a source does not keep those of their own tips.
Or a colleague's desk could pass a deletion on to the letters that it has. That comes only after it has fetched them, and would let whoever can delete one tip erase the whole thread.
