# Warnings of a stolen desk, and of tips that could not be opened, were swallowed

    Findings: B8
    Status: fixed
    Test: DeskSafetyTest

Both were kept in memory, and reported only by a full check. `desk reply`, `desk delete` and a page that locked itself noticed the cause,
removed it, and said nothing.

`StoredWarnings` now does for every such warning what was done for lost mail alone. A warning is stored before the change that hides its
cause, and until it has been printed or sent in a page that a person asked for. `desk reply` and `desk delete` print them too. A letter that
cannot be opened costs one more synced write, and a crash between the two writes counts it twice.

In the review's story of a theft, on real processes, `desk reply` now warns of the second copy. Its other claim, that a tip is reported as
unopened, no longer applies: [both copies have the same keys](backup-loses-tips.md), so she reads that tip. Nor does its story of the
idle lock meet that warning any more. `DeskSafetyTest` covers it with a thief who makes keys of his own.

**Attacked.** By reading: a check that fails half way, a page that updates itself, and a warning that is raised again while it is being printed. Each stays stored. Nothing was found.
