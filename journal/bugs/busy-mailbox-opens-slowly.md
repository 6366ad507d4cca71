# A busy mailbox with hosts takes minutes to open after a start

    Findings: new
    Status: open
    Test: HostedStorageTest.norForTheLabelsOfAWeeksAnswers (expected to fail)
    Found by: reading, when mail became facts

**How it shows.** A reader's first `open` after a start fails after 40 s, and must be repeated. The listing goes on meanwhile, senders are not held up, and nothing is lost. By reading, 4498513b took about as long.

**Cause.** A start lists all facts, and the line is the limit: 40,000 records take 72 s, simulated on a line of 1 MB/s. So `open` fails from about 20,000.

| records | stayed for | now |
| --- | --- | --- |
| A pick for each keyed letter | 34 days | [Until the hour after its keys are done](../decisions/erasing-spent-picks.md). That was the case in the first report, and its test passes |
| A label for each parcel of answers under a reader's own label | 34 days | 10 days |
| A skip for each letter with a resend | 34 days | the same |
| Acks, of which 30 share a record, and done keys | 10 and 34 days | the same, so they matter from about half a million |

## What is left, and its cures

None was built.

| cure | what is wrong with it |
| --- | --- |
| Join an hour's labels into one record of hashes, and erase the rest. That is a sixteenth of the bytes | A listing could miss both forms of a use, and no ballot guards an ack. A missed use can lose an answer, so it needs the model first |
| List the labels only for an ack under a carried label | `open` must know which labels have mail, and a showing whether its label is shared |
| Keep what was listed on the router's disk | A mailbox with hosts leaves nothing there today, and a new router would still be slow |
