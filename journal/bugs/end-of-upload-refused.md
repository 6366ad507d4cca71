# An upload through SOCKS or SAM was reset as it ended

    Status: fixed
    Test: SpliceTest

**How it showed.** In the promise checker's plan `bridges`, seed 27011, 2 of 29 healthy visits were reset within seconds, a few frames before their end. That breaks R53. Both ends were told.

**Cause.** Found by reading, since a reset does not say why. Transfers and short messages are admitted apart, so a stream can have room for a full frame and none for a short one.
The frame that ends the input was sent whenever there was room for a full one. It was refused, and a refusal aborts the stream.

**Fix.** Every frame now waits for room for exactly its own length.

[The check of cf72fa38](../reviews/promise-checks.md), which is from before the cure, broke R53 in `bridges`, `clocks` and `defaults`, with two reset visits in each. They match this by their symptoms.
