# On a device that sleeps, `open` waited for an earlier reader's ack

    Findings: new
    Status: fixed
    Test: SleepIT
    Found by: a model testing the core, at bac96f4a

So it had no reply until the next call.

**Fix.** Between calls it is answered with the labels that are known. Mail is still held back until those acks are done.
