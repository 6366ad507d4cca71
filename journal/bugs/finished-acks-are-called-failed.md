# Acks that were carried out are answered with an error if a later step fails

    Findings: K78
    Status: fixed
    Test: AckQueueTest.andAllOfThoseDo
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** On a nearly full disk 600 acks are carried out in steps, and the disk then fails. 599 get an error, though only 407 messages are left. At 179b17f6 the two numbers were equal.

Nothing is lost: the reader had asked for each erasure, and an ack that succeeded is always carried out.

**Cause.** `AckQueue` merges the acks of a stream into one, and `MailStore.remove` does not say how far it came.

**Fix.** After a full disk the queue looks how far each stream is gone from the file, and answers those acks with `ok`. That costs nothing otherwise. With hosts a failed batch still fails as a whole, since they cannot then be asked.
