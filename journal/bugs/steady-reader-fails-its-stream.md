# A steady but slow reader had accepted messages fail, with no fault

    Findings: new
    Status: fixed
    Test: SteadyReaderTest, LoadTest.quickReceiptsOpenItToItsLimitAndNoFurther
    Found by: a model testing the core, at bac96f4a

**How it showed.** An application acknowledged 50 messages a second. Of 5,000 that were accepted for it, 1,988 failed with `timeout`.

**Cause.** A stream accepted 4,096 messages whatever the rate of receipts, and that reader needs 82 s for so many.

**Fix.** A stream starts with room for 512. Beyond that it accepts what the last ten seconds' rate of receipts would settle in 20 s. If receipts keep coming and yet the oldest message has waited 5 s, that rule holds below 512 too.

**What is left.** Nothing is known of a reader before its first receipt. One that takes under a dozen a second still fails a first burst of 512. A smaller start would stall applications that acknowledge in batches.

**Cost.** The window grows about threefold in each round trip, so a first burst of 4,096 short messages takes some three round trips more. An application that acknowledges only after more than 512 messages now waits.
`LoadTest.aFullWindowRefusesAndThenSaysWhenThereIsRoom` required a new stream to accept 4,096 at once, which was the bug. It now requires exactly 512, and the new test requires exactly 4,096 later.
