# Newsroom files of an older version were called damaged

    Findings: J6
    Status: fixed
    Test: DeskRecoveryTest, DatabaseTest, TypingTest

The records had changed, but `Vault.VERSION` and `Encoding.VERSION` had not. So an older desk, roster or host key was "damaged" or
"truncated", a backup was restored into a desk that did not open, and a host's operator was told to move its mail away.

The versions are raised, also for this round's changes to the desk, the memo and the hosts' answers. A file of another version is refused
with that reason, and with no advice to copy or discard it. `desk restore` checks before it makes a desk.

The cost is that nothing is converted: an earlier newsroom is read with the earlier program, and then made anew. Nothing has been released.
Old and new programs do not talk to each other.

The review's files of `15ca741` were not tried again; the tests make files of the old versions themselves.
