# A tip that was sent again arrived twice if its upload was only on a silent host

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by the author of [resuming without every host](resume-needs-every-host.md), as a cost of that, against T22. It takes two faults: one host is away at the first visit, and the other at the second.
The tip also doubled if the source wrote something else before resuming, since the two letters then had different numbers. That part was [mended later](repeat-cannot-be-told.md).

**Cause.** The source keeps nothing, so the second upload has a new key, and a desk knew a repeat only by its number, text and item of files.

**Fix.** Half of the files' secret is now a keyed digest of their contents. A desk keeps a repeat as a whole letter, and only shows it as one with the first: see `Repeats`.
So nothing is dropped, either upload can supply the files, no gap is shown, and both are deleted together. A tip is a repeat only if its source cannot have seen the first, as far as the numbers show.

**Options that lost.** Equal names and lengths do not make equal files. A key that is all derived from the files would let whoever takes the phrase test guesses at them. Refusing files while a host is silent breaks T19.
A new field in the letter would make stored letters unreadable. Comparing the files on the desk would show both tips until both were fetched.

**A wrong guess.** Tips with one text and one item of files were at first tied whatever their numbers. `HiddenTipsTest` has ten such, which must stay ten.

**Cost.** A source reads the files once more, and hashes them twice. Against someone who has the phrase and a guess at the files, their secret has 128 bits, and not 256. A desk may fetch both uploads until it has one.
The numbers [did not always show](repeat-cannot-be-told.md) whether a source saw the first. A repeat is shown as new if the desk knows by then that the first was deleted, or its files lost.

**Rerun.** `aTipArrivesOnceThoughAllOfItsUploadIsOnASilentHost`, which failed before.

**Attacked.** By its author, with the tests after that one: another tip in between (now expected to fail), a corrected file of the same name and length, a tip that is meant twice, a file that changes between the two readings, and the loss of the first upload.

A second reader found, on real processes, that [a tip which was meant twice could be hidden](meant-tip-taken-for-a-repeat.md). By reading only: tips that differ in text, names or bytes are not tied, unless one who has the phrase gives different files one content tag, in their own thread.
