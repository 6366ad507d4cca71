# `tip send` advised coming back later, and sent at once

    Findings: G16
    Status: fixed
    Test: CommandsIT, RemovedJournalistTest

**How it showed.** By reading. With one host silent, the command printed that the list of journalists could not be checked, "If that would put you in danger, come back later", and went on.

**Cause.** Only a provisional tip needed consent.

**Fix.** If standard error is a terminal, the command asks there, and sends only after "yes". `--send-unchecked` answers in advance. This also works when the message comes from a pipe. If the warning first arises after
that, or after a page was drawn, the try fails with it, and nothing is sent.

**What remains.** With no terminal nobody can be asked, and the command warns and sends as before. Always requiring the flag lost: a script could then not send while one host is down, which the guides promise.

**Cost.** One question. **Rerun.** `CommandsIT` runs it under `script`, on real routers, with one host killed.
