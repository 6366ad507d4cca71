# A tip that was sent again after a kill did not become the last word

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by reading, as a sibling of [the hidden repeats](repeat-cannot-be-told.md), and then seen on real processes with every host up. A source sent "stop" with a file, and the program was killed once it was stored.
They sent "publish", and then "stop" with the file again. They were told that it had already arrived, and the thread ended with "publish".

**Cause.** A stored tip whose note remained was offered again in place of an equal one, whatever had been written since.

**Fix.** It is offered again only if every host has answered, and no other tip or reply follows it. Otherwise a new letter links to the same files.
A tip whose note remains is no longer among the `SeenTips`, since its source may never have been told of it. So a desk shows the two as one, in the last place, and T22 holds.
`aTipThatWasStoredBeforeTheProgramWasKilledBecomesTheLastWordAgain` and the four tests after it each failed before.

**An option that lost.** Always sealing a new letter is simpler, but makes every such tip unread again, and tells its source nothing.

**Cost.** In those cases the tip is unread again, and the source's count of their messages has both letters. No file is uploaded again.

**Rerun.** The same story, on real processes.

**Attacked.** By its author: the other tip in the same visit or on a silent host, a reply in between, and a second kill. Each is a test.

By a second reader, on real processes: a reply in between held, but [not once the source had deleted it](deleted-reply-hides-an-answer.md).
