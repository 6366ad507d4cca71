# After a loss of several letters, a drop's stream was shown out of order

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.andKeepsItsOrderIfSeveralAreLost
    Found by: a model testing the fixes to stored mail, at 95454d0f

**Cause.** A letter behind a second gap was taken while one behind the first [waited for a later letter's word](drop-stream-is-stuck-after-a-loss.md).

**Fix.** All later letters of the stream wait behind that one. It costs a scan for each gap.
