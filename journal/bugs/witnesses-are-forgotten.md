# Two programs that run at once can date each other's calls, where there is no keyring

    Findings: K20
    Status: open
    Test: VisitGapTest.alsoWithoutAKeyring, SecondRoleTest.norOnAMachineThatKeepsNothingBetweenRuns (both expected to fail)
    Found by: a model reading the documents and the journal, at bac96f4a

A source's visits [are now ten minutes apart](visits-follow-too-closely.md). Three cases remain on macOS, on Windows and in most containers, and between two users of any machine:

1. One program stays open on a visit for the whole of another's wait.
2. The source skips the wait. A router by itself still knows nothing of the last, as `SecondRoleTest` shows.
3. An operator runs `newsroom publish` or `mail-hosts` twice. Those do not wait.

**Not built.** A port on the loopback could tell a second program that the first still runs. Every user of the machine would see it, and any could hold it, and so keep a source from sending.

The list of processes would serve no better. On Windows Java is not told another's arguments, and nowhere does the list say whether an open program is on a visit, so a forgotten page would hold every later one back.
