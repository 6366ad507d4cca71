# `on_request` erased a stored question whose answer had failed

    Findings: new
    Status: fixed
    Test: LibrariesIT.anAnswerOnAStreamWhoseAskerHasDiedGoesAgainThroughItsDrop, ScriptedRouterIT.aRequestThatFailsHasItsOutcomeThoughItsStreamEndsInTheSameRead
    Found by: a model using the libraries under faults, at 4c5e7518

An asker's router restarted while a mailbox's handler ran. The answer went on the dead stream and failed. The library logged that, and acknowledged the question, so the asker waited for ever.

**Cause.** It was written so, because a label that has ended gave no way to answer again.

**Cure.** `send` takes `answers`, which opens a new stream to the asker. The libraries try that three times, and otherwise leave the question in the mailbox.
They still erase it if the asker is `not_found`. Keeping those lost: every throwaway that has left would be handled again on each connection, until the quota was full.

The same run showed that a live `request` which failed had no `outcome`, since its stream's `closed` came in the same read and was handled first.
