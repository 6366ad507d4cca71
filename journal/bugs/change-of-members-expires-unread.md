# Someone writes to a leaver, because a change of members never reached its recipient

    Status: open
    Test: GroupsTest.aNewcomerDoesNotWriteToALeaverAtWhoseHostsTheListHasExpired and GroupsTest.norDoesAFounderAtWhoseHostsTheLeavingHasExpired, which are expected to fail
    Found by: a model reading b664abbb, and another while it mended [the same for a change that waits](newcomer-writes-to-a-leaver.md)

**How it shows.**

- The list that adds Dan is not at Cem's hosts when he leaves: he was away for over 30 days, or they did not take it and Ada's chat ended with "no receipt". Dan writes to him until Ada's chat next runs.
- Ada, or any member, is away for over 30 days after Cem has left. She never gets his leaving, and writes to him from then on. `/contacts` still lists him for her, and the founder can remove him.

**The cause.** Only the other members then know all that is needed, and only the leaver can prove that he has left.

**Why nobody tells them.** A chat that answered such mail by itself [would show when it is online](../decisions/crossed-changes-of-members.md). Members could put the leaving into their next text, with a secret that proves it. That was not built. It would shorten the time only to that text.
