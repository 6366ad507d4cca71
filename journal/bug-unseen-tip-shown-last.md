# A tip that a later visit could not see can be shown after that visit's tip

    Findings: new
    Status: open
    Test: SendingAgainTest

If a tip is only on a host that is away, and its source writes again on another visit that day, both tips have one number. A desk that gets the second first shows it first, so "publish" can follow "stop", against T7.
Nothing is lost, and the source has been told that only one host, or none, confirmed the first. A source who takes something back should say what it was.

**How it showed.** Found by the reader who mended [its sibling within one visit](bug-unconfirmed-tip-shown-last.md), on real processes, 2 times of 2. `soDoesATipThatALaterVisitCouldNotSee` shows it.

**Cause.** A source keeps nothing but the phrase, so the second visit knows nothing of the first tip. Letters have no time finer than the day, since that could be matched with a network's logs.

**Not tried.** A visit that could not hear from every host might skip numbers, but it cannot know how many, and the desk's gaps and the source's count would be untrue.
Such a tip might instead carry a mark that puts it last among its number. That changes the format, and does not order two visits that each missed a host. A desk could at least say that the order of two such tips is unknown.
