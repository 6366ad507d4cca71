# `tip send` advised coming back later, and sent at once

    Findings: G16
    Status: fixed
    Test: CommandsIT, RemovedJournalistTest

**How it showed.** By reading. With one host silent, the command printed that the list of journalists could not be checked, "If that would put you in danger, come back later", and went on.

**Cause.** Only a provisional tip needed consent.

**Fix.** If there is a terminal, the command asks there, and sends only after "yes". `--send-unchecked` answers in advance. This also works when the message comes from a pipe. If the warning first arises
later, the command asks then, and a page's try fails with it.

**What remains.** With no terminal nobody can be asked, and the command warns and sends as before. Always requiring the flag lost: a script could then not send while one host is down, which the guides promise.

**Cost.** One question. **Rerun.** `CommandsIT` runs it under `script`, on real routers, with one host killed.

**Attacked.** A person at a terminal was not asked if the warnings went to a file, nor on any system but Linux. The console is now used then, and `CommandsIT` tries the first. A command whose output is all piped away still counts as a script.

**Attacked.** A later reader only read it. After a new warning the roster is fetched again, and `seal` checks for consent itself. Once one warning has been shown, a different doubt that arises during the upload is not.

**Sending without a terminal breaks no promise,** in a second reader's judgement, so it has no test that is expected to fail. T20 of [the promises](../../verify/promises/promises-newsroom.md) asks for consent to a provisional tip,
which is sealed when no host can vouch for the roster, and a script still needs `--send-unchecked` for that. Here a host that has caught up answers. If it is honest, it has every removal that all hosts confirmed (T33).
If it is hostile, T54 promises a warning, which is printed. The guide says that a script sends. The risk remains that such a source reads the warning too late, and the review had asked for the flag in every case.

**Changed since: a script no longer sends.** On ten routers with one host down, `tip send` printed "come back later", sent, and exited with 0. It also sent straight after "too small to keep you anonymous", about which it never asked anyone.
A warning that nobody can answer is no protection, so each now needs a "yes" at a terminal or its option, `--send-unchecked` or `--small-network`. The refusal names the option. The small network is asked about before the newsroom is called at all.
`--testnet` stands for both, since such a network hides nobody. Each can be taken back, as `--no-send-unchecked`, which is how `CommandsIT` and the checkers reach the real default on loopback.
The cost is the one that was feared above: a script must choose between sending and safety while a list cannot be checked. `tip replies` still only warns of a small network, but now before its wait, and so before any call.
