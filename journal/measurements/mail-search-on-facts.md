# The mailbox's search, before and after facts

[The search](../../docs/lab.md#the-mailboxs-fault-search) was given a lying host, wrong clocks and a stricter judge, and then run on [mail as facts](../decisions/mail-as-facts.md) while that was written. All of it is simulated.

## Misses

- **The aim was 30,000 clean seeds on one commit, and no commit has had them.** Of 4,200 at `eb07899f`, five failed. Three are mended below.
- **The other two still fail** (424146 and 424360), by [a repeat under a label that two routers use](../bugs/label-reused-during-its-ack.md). The judge does not excuse it.
- **Two of 3,700 at `933d5e7a` still fail too,** by the same entry: 620261 repeats, and 640082 shows a stream out of order. There, 800 stories across an upgrade passed.
- **One of 4,200 at `c60cfd3d`, the last run, fails as `lost`** (936152). An ack was refused, and erased its message all the same. That entry has it too.
- **A seed is no faster than before:** about a second of one core. The script now uses every core.
- **On the old code, no seed was seen to [split an election](../bugs/liar-splits-an-election.md).** The liar lost mail there in other ways. The same fault, put into the new code, is found.
- The judge and the upgrade have one author.

## Does it find what is known?

| code | stories | failed |
| --- | --- | --- |
| `d22bac8e`, which has the old mail | 400 of every kind | 41. In 35 a message changed its name, and in 6 a liar lost or hid one |
| the same | 160 in which a liar denies all, while the other hosts stay apart | 30 skipped a message. Of another 150, 3 lost one for good |
| the new code, changed so that two hosts count as three | 240 of those | 13 |

## What it found in the new code

About 9,000 seeds ran on the first versions, and 1,500 stories [across an upgrade](../decisions/upgrading-to-facts.md#how-it-was-tested). The drawing of stories changed meanwhile, so most of these seeds now tell others. Each of these faults is mended.

| seed | what happened | why |
| --- | --- | --- |
| 21636 | **An answer was lost** | A label's use was dated as its letter. After a late showing the floor erased it, so an old ack could reach the label's next stream |
| 120097 | **An answer was lost** | A connection remembered acks by their label's text. An old one hid a new stream's answer, which the next ack erased |
| 26250 | Acknowledged mail came again | A slow wall clock dated a listing so early that the run forgot all its facts |
| several | A message came again after its ack | A skip was written where an ack had come first, and undid it |
| several | The same | An ack of the router's own failed parcel was taken to name nothing |
| 50003, 404373 | A message changed its name, with no fault | Two picks waited for each other, and one was given up |
| 300032 | A message came twice on one connection | A move was repeated beside a liar, who hid what the first try had brought. The file now notes that |
| 304114 | A keyed message overtook its stream | A liar hid a label's earlier use, so an old ack covered the stream until the third host was heard. The message was shown alone meanwhile, and now waits |
| 412495 | **Two messages were lost** from a file | A parcel was stored below the floor, which counted as acknowledged. The erasure of a repeat behind it then covered it |
| 408615 | A move left its mailbox offline | A host's clock, three days fast, had dated a break ahead, so every upload seemed older than that. The move now asks whether two hosts still have each parcel |
| 640082 | **An answer could be lost**, as a test made from this story showed | An old ack hid a stream's start beside a liar. Over 8 days later the rest was acknowledged, and that ack no longer had a rival. It now falls with the first. The model in `verify/models/mail` lacks this rule |
| 704318 | A message changed its name in a move | An abandoned try's mark turned up, so its pick counted, though its letter was erased. The later try's pick now wins |

The last six each came once in some thousand stories, so rarer faults are likely to remain.

## What the judge excuses

Each is a limit that [the socket's page](../../docs/application-socket.md) states.

- After a lie: repeats and other names on later connections, and a deletion that misses a hidden letter.
- After full disks: a copy that had no receipt may be replaced by its resend.
- Under a label that is used again, an ack from any connection but the asker's may be refused.
- 10 s at a letter's expiry, for clocks.

## A later run

At `57242e10`, one of 7,200 new seeds from 1500000 failed. It showed [a message with no text after a move](../bugs/moved-message-comes-again-empty.md), which is mended.
A run from seed 1600000, after that cure, was stopped before any process had reported its count. It had found [one more fault](../bugs/two-readers-see-two-copies.md), which is open.
