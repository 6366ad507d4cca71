# A busy mailbox with hosts takes minutes to open after a start

    Findings: new
    Status: open
    Test: HostedStorageTest.aStartDoesNotWaitForThePicksOfAMonthsAcknowledgedMail (expected to fail)
    Found by: reading, when mail became facts

**How it shows.** A reader's first `open` after a start fails after 40 s, and must be repeated. The listing goes on meanwhile, senders are not held up, and nothing is lost. By reading, 4498513b took about as long.
With 40,000 keyed letters in the last month, all acknowledged, the listing takes 72 s, simulated on a line of 1 MB/s.

**Cause.** A start lists all facts, and the line is the limit. A pick is a record of about 400 bytes for each keyed letter, and a label is one for each answer. Both stay for 34 days.
Acks stay for ten, but 30 share a record, so they take as long only from about a million, which is one a second.

## Cures that were thought through

None was built. Each changes what a reader may conclude from a listing, so each needs the model first.

| cure | what is wrong with it |
| --- | --- |
| Erase a pick with its letter, since its keys are then done | The two hosts of a listing answer at different moments. One may not have the done keys yet, while the other has lost the pick and not copied them. The reader then picks a resend, which changes the message's name |
| Raise the picks' floor with the parcels' | A letter that expired unread may still be acknowledged, and only its pick says which key that names |
| Keep only each stream's highest ack | It gains nothing where most streams have one message |
| List from the oldest letter on | Logs are in the order of arrival, and the pick of an expired copy is older than any letter |
| **Raise the picks' floor to the parcels', but not past a pick with a key that is not done** | The best so far: no new record, and two days in place of 34. It has the first one's race, unless the done keys are on all three hosts before the floor is. One unread letter holds it back, and labels need a rule of their own |
