# A tip that is sent again arrives twice if its upload is only on a silent host

    Findings: new
    Status: open
    Test: SendingAgainTest

If a source's program stops before it says "Sent", and all that it sent is on a host that is silent when they send it again, journalists get the tip twice. Nothing is lost, and the source is told beforehand that a server did not answer.

**How it showed.** As a stated cost of [resuming without every host](bug-resume-needs-every-host.md), against T22. It takes two faults: one host is away at the first visit, and the other at the second.
The tip also doubles if only its letter is on the silent host, and the source writes something else before resuming, since the two letters then have different numbers.

**Cause.** The source keeps nothing, so the second upload has a new key, and a desk knows a repeat only by its number, text and item of files.

**Considered, and not built.** Equal names and lengths do not make equal files, so a desk that went by those could hide a corrected document. A key that is derived from the files would let whoever takes the phrase test guesses at them.
Refusing files while a host is silent breaks T19.

**To try.** Put a keyed digest of the files in the letter. The desk must then keep both links until it has one copy, since the first upload had a single host and may be lost, and must remember the hidden letter's number, or it shows a gap.
A mistake there loses a confirmed tip, which is worse than this bug.
