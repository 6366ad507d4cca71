# Newsroom files of an older version were called damaged

    Findings: J6
    Status: fixed
    Test: DeskRecoveryTest, DatabaseTest, TypingTest, FalseHostTest

The records had changed, but `Vault.VERSION` and `Encoding.VERSION` had not. So an older desk, roster or host key was "damaged" or
"truncated", a backup was restored into a desk that did not open, and a host's operator was told to move its mail away.

The versions are raised, also for this round's changes to the desk, the memo and the hosts' answers. A file of another version is refused
with that reason, and with no advice to copy or discard it. `desk restore` checks before it makes a desk.

The cost is that nothing is converted: an earlier newsroom is read with the earlier program, and then made anew. Nothing has been released.
Old and new programs do not talk to each other.

The review's files of `15ca741` were not tried again then; the tests make files of the old versions themselves.

**Attacked.** With files that `15ca741` really made: a folder, a card, a host's key and mail, a desk and its backup. Each is refused with the true reason, by `show`, `publish`, `adopt`, `add-journalist`, `router`, `desk list` and `desk restore`.
But hosts of another version were reported as "Someone may be posing as it". They are now said to run another version (`FalseHostTest`, which failed before). That was not shown on real processes, where the attempt to reach such hosts was cut off unanswered.
