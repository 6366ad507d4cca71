# A desk cannot always tell a repeated tip from one that was meant twice

    Findings: new
    Status: open
    Test: SendingAgainTest

**How it shows.** Found by the second reader of [the cure for doubled tips](bug-upload-on-silent-host-doubles.md). It needs a tip that is only on a host which is silent at the source's next visit, and two tips with the same text and files.

- If the source writes another tip before sending the first again, it is shown twice, against T22. `alsoIfTheSourceWroteSomethingElseInBetween` and `aTipArrivesOnceThoughTwoOthersWereWrittenBeforeItWasSentAgain` are expected to fail.
- If a later tip is on the silent host too, and the source's next tip is the first again, that is shown once, and before the later one. No text or file is lost. This follows from the rule, and was not run.

**Cause.** A desk has only the tips' numbers. They are the same for a source who saw the first copy and for one who saw another tip with its number.

**What failed.** Tying such tips whatever lay between [hid a source's last word](bug-meant-tip-taken-for-a-repeat.md). So did tying them only if their numbers were consecutive, which had made the first of those tests pass.

**A cure that has not been built.** A tip could say which earlier tips its source saw. That is a new field, so letters would need a new version.
