# A busy mailbox with hosts takes minutes to open after a start

    Findings: K54
    Status: open
    Test: HostedStorageTest.norForThoseOfAnswersThatNobodyHasAcknowledged (expected to fail), norForTheLabelsOfAWeeksAnswers
    Found by: reading, when mail became facts

**How it shows.** A reader's first `open` after a start fails after 40 s, and must be repeated. The listing goes on meanwhile, senders are not held up, and nothing is lost. By reading, 4498513b took about as long.

**Cause.** A start lists all facts: 40,000 records take 72 s, simulated on a line of 1 MB/s. So `open` fails from about 20,000.

| records | stayed for | now |
| --- | --- | --- |
| A pick for each keyed letter | 34 days | [Until the hour after its keys are done](../decisions/erasing-spent-picks.md) |
| A label for each parcel of answers under a reader's own label | 34 days | Until it is acknowledged, and 1,024 more have come. It then takes 24 bytes of a joined record, for 10 days |
| A skip for each letter with a resend | 34 days | the same |
| Acks, of which 30 share a record, and done keys | 10 and 34 days | the same, so they matter from about half a million |

**Joining labels.** A missed use of a label can lose an answer, and no ballot guards an ack. So the joined record goes to all three hosts before any single one is erased, and a listing that finds one gone lists again.
The model loses an answer if two hosts suffice (`JOIN_ON_TWO`), and `aListingMissesNoUseOfALabelThatIsJoinedMeanwhile` fails in four of its five cases without the second listing.
It costs a tombstone for each label, and waits while a host is silent. A mailbox that an earlier release has filled with labels is slow once more.

## What is left

It still takes only 20,000 answers or keyed letters that nobody has acknowledged, or as many resends in a month.

| cure, not built | what is wrong with it |
| --- | --- |
| List the labels only for an ack under a carried label | `open` must know which labels have mail, and a showing whether its label is shared |
| Keep what was listed on the router's disk | A mailbox with hosts leaves nothing there today, and a new router would still be slow |
