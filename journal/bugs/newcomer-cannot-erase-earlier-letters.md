# A thread that a newcomer deletes keeps its earlier letters on the hosts

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

A journalist who joined in the middle of a thread deletes it. The letters from before they joined stay on the hosts until they expire, or until a colleague who has them deletes the thread too.
The phrase still opens the earlier replies, and a colleague can still fetch the earlier tips. Nothing is lost.

**How it showed.** Found by a tester of the clients, on real processes. `nobodyFetchesAThreadThatANewcomerHasDeleted` shows it.

**Why a warning was not enough.** [The desk no longer says that those letters are erased](newcomer-told-thread-is-erased.md), so nothing that the hosts have confirmed as erased is fetched again, which is how T25 is worded.
But T25 stands for the guide and the help, which promised it of the whole thread. That cure narrowed both and added a warning, and its second reader judged that this does not keep the promise.
Nor is the warning certain. By the code, it is missing if the source could not see the earlier tips, and so began the numbers again.

**Cause.** A letter's delete token is random, and is sealed inside it to the journalists of its time.

**The first step.** The newcomer's desk stored an *erasure*: a letter to the other desks, signed like a reply, which names the thread and how many letters it had. A desk that has one of those letters asks its journalist to read
the thread and delete it too: `butAColleagueWhoCanOpenItsEarlierLettersIsAskedToDeleteThem`. Nobody need remember to ask, but the letters stay until a person agrees.

**A full cure was built, and broke another promise.** In the commit "Have colleagues' desks erase the letters that a newcomer cannot open", the colleague's desk passed the deletion on by itself, and dropped letters that had come in the same fetch.
`nobodyFetchesAThreadThatANewcomerHasDeleted` passed. The fault search then failed on its sixteenth seed, with `Ada deletes "tip 0" unasked`, and it was right.
A newcomer who sees only "did you get it?" may take the thread for junk, while the documents wait for a colleague who is on holiday. They would be erased unread.

**Why no fix seemed possible.** The test asked that nobody fetch "I am Jane" after the newcomer's deletion. No journalist has been shown that tip. T27 says that a deletion never erases a message that the journalist was not shown,
and T1 that it reaches the desk that its receipt names. So no program can keep T27 and pass the test, whatever the tokens. Of the two, a tip that is lost is worse than one that waits, encrypted, for its reader.
[A second reader](../reviews/second-reading-of-the-store.md) agreed only for tips that nobody has been shown.

**Cure.** The colleague's desk now erases those letters from the hosts by itself, and keeps its own copies. A reply goes at once. A tip goes once it is marked as read there, and a list of threads does not count as reading.
Either waits until the desk has its files. So T27 and T1 hold, and nobody has to agree. [The test changed](../reviews/changed-tests-erasure-and-one-host.md) where it asked for an unread tip to be lost.

The request was made only if the numbers showed a gap, and covered letters by number. Both fail if the source has begun the numbers again: `evenIfTheNumbersShowNoGapButNeverALaterTip`. It now names the letters that the desk
could not open, by id, and is made whenever there are any. One request names up to 700 threads, or one unopenable letter would have made the deletion of a flood store as many letters as it erased.

**What remains.** If no present desk has the letters, they stay until they expire. The newcomer's own warning still needs a gap, but what they are told of the hosts is only of messages that their desk can open.

**Other options that lost.**

- To treat a later tip's tombstone as the request. Tombstones are not signed, so a removed journalist, who knows the thread's keys, could make it.
- Tokens that follow from the phrase, so that each tip could carry those of the earlier ones. Whoever took the phrase could then withdraw tips that nobody had fetched.
- To cover every letter up to the request's day. A tip that came later that day would be erased before the newcomer had fetched it.
