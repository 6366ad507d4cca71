# A thread that a newcomer deletes keeps its earlier letters on the hosts

    Findings: new
    Status: open
    Test: DeskSafetyTest

A journalist who joined in the middle of a thread deletes it. The letters from before they joined stay on the hosts until they expire, or until a colleague who has them deletes the thread too.
The phrase still opens the earlier replies, and a colleague can still fetch the earlier tips. Nothing is lost.

**How it showed.** Found by a tester of the clients, on real processes. `nobodyFetchesAThreadThatANewcomerHasDeleted` shows it.

**Why a warning was not enough.** [The desk no longer says that those letters are erased](newcomer-told-thread-is-erased.md), so nothing that the hosts have confirmed as erased is fetched again, which is how T25 is worded.
But T25 stands for the guide and the help, which promised it of the whole thread. That cure narrowed both and added a warning, and its second reader judged that this does not keep the promise.
Nor is the warning certain. By the code, it is missing if the source could not see the earlier tips, and so began the numbers again.

**Cause.** A letter's delete token is random, and is sealed inside it to the journalists of its time.

**What is done.** The newcomer's desk stores an *erasure*: a letter to the other desks, signed like a reply, which names the thread and how many letters it had. A desk that has one of those letters asks its journalist to read
the thread and delete it too: `butAColleagueWhoCanOpenItsEarlierLettersIsAskedToDeleteThem`. Nobody need remember to ask, but the letters stay until a person agrees.

**A full cure was built, and broke another promise.** In the commit "Have colleagues' desks erase the letters that a newcomer cannot open", the colleague's desk passed the deletion on by itself, and dropped letters that had come in the same fetch.
`nobodyFetchesAThreadThatANewcomerHasDeleted` passed. The fault search then failed on its sixteenth seed, with `Ada deletes "tip 0" unasked`, and it was right.
A newcomer who sees only "did you get it?" may take the thread for junk, while the documents wait for a colleague who is on holiday. They would be erased unread.

**Why no fix seems possible.** The test asks that nobody fetch "I am Jane" after the newcomer's deletion. No journalist has been shown that tip. T27 says that a deletion never erases a message that the journalist was not shown,
and T1 that it reaches the desk that its receipt names. So no program can keep T27 and pass the test, whatever the tokens. Of the two, a tip that is lost is worse than one that waits, encrypted, for its reader.
[A second reader](../reviews/second-reading-of-the-store.md) agrees only for tips that nobody has been shown, so the status stays.

**Other options that lost.**

- To treat a later tip's tombstone as the request. Tombstones are not signed, so a removed journalist, who knows the thread's keys, could make it.
- Tokens that follow from the phrase, so that each tip could carry those of the earlier ones. Whoever took the phrase could then withdraw tips that nobody had fetched.

The request is made only if the numbers show a gap. They do not if the source could not see the earlier tips, and began the numbers again.
