# Hosts warned from 80% full, though the guide and desks say 75%

    Findings: new
    Status: fixed
    Test: WriterTest.aHostWarnsFromThreeQuartersFull
    Found by: a model reading operators' tools, at ca6302b1

**How it showed.** Between the two, every desk warned and no host did. A release erased only down to 80%, so those warnings never ended.

**Cause.** The store and the desk each had a number.

**Fix.** They share one, 75%. That is also where a mail host begins to refuse strangers.

**What it costs.** A release can erase a twentieth of the quota more of the mail that it names.
