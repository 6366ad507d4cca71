# A surname that begins like a title was not searched for

    Status: fixed
    Test: RemainingNamesTest.andWhateverElseItsFieldHas
    Found by: a model trying to break the search, at 8e3bfbf0, on real processes

**How it showed.** A note with "Dräger" or "Mrózek" was shared with no question, beside a document by someone of that name.

**The cause.** Java's `\b` knows only ASCII, so "Dr" before an accent passed for a title, and was cut off.

**The cure.** That pattern uses Unicode's classes. It costs nothing.
