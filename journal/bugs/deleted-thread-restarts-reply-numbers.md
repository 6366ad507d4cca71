# With no fault, a source was told that the order of their only reply is unknown

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest.aReplyIsNumberedPastOneOfAThreadThatWasDeletedWhileItsSourceWrote
    Found by: the newsroom's search, seed 6303407, traced at f14d457b

**How it showed.** While a source wrote a second tip, Ada answered the first and deleted the thread. She then answered the second.

**Cause.** Both replies had the number 0. The second tip did not count the first reply, and a desk keeps nothing of a deleted thread. It took a tombstone's number only if it had the thread when the logs showed that.

**Fix.** Before it numbers a reply, a desk lists the tombstones in the box that the reply will go to.

| option that lost | why |
| --- | --- |
| Keep the number when a thread is deleted | A seized desk would show that the thread existed. A colleague who never had it is not helped |
| Read every tombstone again | A stranger chooses how many there are |
| List earlier days' boxes too | A host could link them to this reply |

**What it costs.** One more round trip for each reply.

**Limits.** If the deleted reply is of an earlier day, numbers start again, which readers allow for. Should that day's replies outnumber the deleted ones, they are shown in the right order, but with the caution.
