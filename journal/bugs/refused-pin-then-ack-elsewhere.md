# A refused pin, and then an ack at another run, erased both copies of a message

    Findings: K3
    Status: fixed
    Test: DropStoriesTest.norAtAnotherRunThatHasNotMetTheOriginal
    Found by: a model reading the code, at 9300dcf1

A repeat was hidden although the hosts had refused the record of that. An ack of a later message of its stream, at a run that had chosen neither copy, named it.

**Fix.** Nothing behind a repeat is shown until it is [detached](../decisions/what-an-ack-names.md). Hosts refuse that only when they would refuse an ack's keys too. That stream then waits, and all others are read.
