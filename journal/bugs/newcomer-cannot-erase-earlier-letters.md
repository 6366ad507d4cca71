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

**Cure.** The newcomer's desk stores an *erasure*: a letter to the other desks, signed like a reply, which names the thread, how many letters it had, and the letters that the desk could not open.
A colleague's desk deletes from the hosts the letters that meet all three. One that came in the same fetch is dropped, as if the hosts had erased it. One that the colleague may have seen stays, under "Deleted by others".
So the letters stay on the hosts only until the next fetch by a desk that can open them. `aColleagueWhoHasItsEarlierLettersErasesThemFromTheHostsAndNothingElse` and `aRemovedJournalistCannotHaveColleaguesEraseATip` show its bounds.

**Options that lost.**

- To treat a later tip's tombstone as the request. Tombstones are not signed, so a removed journalist, who knows the thread's keys, could have had unread tips dropped.
- To name the letters by number alone. A source who cannot see their earlier tips uses the numbers again, and a new tip would have been dropped unread.
- Tokens that follow from the phrase, so that each tip could carry those of the earlier ones. Whoever took the phrase could then withdraw tips that nobody had fetched.

**What remains.** The request is made only if the numbers show a gap. They do not if the source could not see the earlier tips, and began the numbers again.
