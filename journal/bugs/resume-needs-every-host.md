# An upload resumed on a later visit only if every host answered

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** By comparing T22 of [the promises](../../verify/promises/promises-newsroom.md), "an interrupted upload resumes within three days, and the tip arrives once", with the guide, which had gained "if all of the newsroom's servers answer".
With one host down, or if the program had stopped between the last chunk and the letter, all the files were sent again. If the letter was on the silent host, the tip also arrived twice.

**Cause.** [The cure for shared files](shared-files.md) took up no files that might ever have had a letter, since a desk might be erasing them.

**Fix.** A desk now [gives notice](two-programs-share-files.md) before it erases files, so that rule is gone. A later visit takes up whatever an answering host has, unless one has the notice or the tombstone.

A visit that cannot see its first letter seals a second. Both have the same number, text and item of files, which no two different tips have, so a desk shows one and keeps the other's tombstone for the thread's deletion.

**Cost.** None beyond the notice. The source's count of stored messages includes both letters. If no answering host has any of the upload, it begins again, since there is nothing to resume. Should the silent host have the letter too, that was [a second tip](upload-on-silent-host-doubles.md).

**Rerun.** See [the notice](two-programs-share-files.md). Resuming with a silent host, and after three days, was not run on real processes.

**Attacked.** By reading. A desk hides only a letter whose text and item of files it already has, so no confirmed tip is lost that way, and the hidden one is deleted with its thread. The doubling that remained has its own file.
