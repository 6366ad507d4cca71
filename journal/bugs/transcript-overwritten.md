# `desk read` overwrote the only copy of a source's earlier messages

    Findings: new
    Status: fixed
    Test: SavingTest

**How it showed.** A tester of the clients found it on real processes, 3 times of 3. A journalist saved a thread and deleted it. The source wrote again, and the next `desk read` to that folder replaced `messages.txt` with the new tip alone.
Notes that had been added to the file were lost too. That broke T48.

**Cause.** The cure for N24 replaced any file that began with the thread's heading, on the guess that a later transcript has all of an earlier one.

**Fix.** `SavedFiles` replaces a file only if all its bytes begin the new one. Otherwise the new one takes a number, as attachments do. The rule about the heading is gone.

**Cost.** A transcript whose earlier lines have changed, as when a pending file has been fetched, is saved as `2-messages.txt` beside the old one.

**Rerun.** The tester's script, on real processes.

**Attacked.** A second reader read the change, and ran the tester's script again on real processes. Nothing was lost or out of order. `desk read` prints the whole thread, but does not say so when `messages.txt` stays as it was and the new transcript takes a number.

**Since then,** `desk read` says when the transcript took a number. And a draft, which a killed program leaves in plain text, is named `unfinished-….draft` and no longer hidden. The tester who attacked the cure raised both.

A third reader saved a thread four times on real processes, with notes added after the second. The remark came the last two times, named the right file, and left the JSON on standard output whole.
