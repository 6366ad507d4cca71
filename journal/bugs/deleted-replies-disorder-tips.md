# A source who deleted replies had a new tip shown before an older reply

    Findings: new
    Status: fixed
    Test: LetterOrderTest

**How it showed.** A tester of the clients found it on real processes, 3 times of 3. On one day a source wrote three tips, and deleted each reply once it was read, as the guide says.
The desk showed the third tip before the second reply, and called the thread answered. That broke T7.

**Cause.** Letters were sorted by `number + answers`. A source keeps nothing, so a tip's `answers` counts only the replies that the hosts still have.

**Fix.** `LetterOrder` no longer uses a tip's count. A reply follows the last tip that its author knew. So a tip that crossed a reply is shown after it, and the thread is unanswered, which is true.

**A sibling.** After a thread has left the hosts its numbers start again, and a reply's count no longer shows which of the new tips it answers. There the order of arrival at the desk decides.

**Cost.** None; no format changed. **Rerun.** The tester's script, on real processes.

**Attacked.** A second reader read the change, and ran the tester's script again on real processes. Nothing was lost or out of order.
