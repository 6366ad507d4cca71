# A share that was killed at its last byte could never end

    Status: fixed
    Test: ShareTest.aReceiverThatWasNotHeardCanStillEndTheShare
    Found by: a model testing b664abbb

**How it showed.** The files were saved. Run again, `share` waited for ever, and `get` said that someone else had the link.

**Cause.** `get` erased its claim after 30 s without the sender's answer.

**Fix.** It keeps the claim until that answer has come, and says so.

**Cost.** If only the answer was lost, a small folder stays until its user deletes it.
