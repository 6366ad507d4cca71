# `chat --json` did not say that a message had been overtaken

    Findings: new
    Status: fixed
    Test: ChatTest.aProgramIsToldOfEachTextThatWasOvertaken
    Found by: a run on real processes, at 1adcd1c5

**How it showed.** A bot was given 13 newer messages of one sender, and then 12 or more older ones, with no sign of that. Its router had been cut off while the sender's chat ended and started again, and each run has a stream of its own. Nothing was lost, and `/history` had the right order.

**Cause.** Only the terminal's line had the remark. **Cure.** The `message` event has `written_before`.
