# A spare stick's removal of one journalist can bring back another

    Findings: new
    Status: open
    Test: PublicationTest

If a journalist is removed with an old spare stick while only a host with an old disk answers, `publish` can bring back another journalist who was removed earlier. New tips are then sealed to that person.

**How it showed.** It was left by [the cure for `publish`](bug-publish.md). In `aSpareFolderThatRemovesOneJournalistDoesNotBringBackAnother`, the folder and host 1's disk are copied, and both hosts confirm Ben's removal.
Host 2 stops, and host 1 returns on the old disk. The spare is renewed, removes Cy, and is published. Once host 2 is back, the roster has Ada and Ben.
That breaks T13, T33 and T36 of [the promises](../verify/promises/promises-newsroom.md). It was not run on real processes.

**Cause.** `Publication.run` needs no conclusive view for a roster that removes anyone, so that a removal need not wait. The stale host does not know of the other folder's roster, and the higher number wins when the hosts meet.
[A mere renewal](bug-publish-through-stale-hosts.md) can pass the same way.

**To try next.** No cure was tried. Delete the exception for removals, so that an inconclusive view needs `--abandon`, and have the refusal say what that risks.
A fuller cure changes the format: a roster names those that it follows from, and a host takes none that does not follow from its own.
