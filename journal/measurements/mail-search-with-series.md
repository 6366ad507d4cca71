# The search of mail, with senders that withdraw failed messages

All of it is simulated, on a machine with two to four times as much load as cores. Only batches that ran to their end are counted. **The aim was 30,000 seeds on one commit. No commit had more than 150.**

| code | stories | failed |
| --- | --- | --- |
| bcc6e46f, with only the search changed | 36 | 2: [a withdrawn message was shown](../bugs/withdrawn-message-is-shown.md), and the drop was still full at the end |
| three versions of that cure, with some seeds repeated | 274 | 3: two more ways of that bug, and one fault in the search |
| e26dca7d: 50 `small`, 50 `full` and 50 usual, from 9700000 | 150 | 1: a slow reader. In them 613 withdrawn messages were discarded |

No story lost a confirmed message, or erased one that no ack could have named.

**The slow reader** (9700013, `small`) is not mended. Three routers read at once, with pages of a few letters, and one had 115 of 123 messages when the story's 400 s were over. It had made no progress for up to 90 s at a time, probably while it was outbid. With 1,200 s, tried only to find this out, the story passes.

**The full drop** (9600200, `full`) was not traced. That seed passed once a cure had moved its draws. In another (7740085), the drop took mail again two minutes later.

## Where a seed's time goes

25 `small` stories without series took 197 s of one core, under JFR, with the JVM's compilers on that core too. Two thirds of the samples are the hosts answering requests, and nearly all of that is their real SQLite databases. No Java method has over 2% by itself.
So nothing cheap was found that does not also ask less. Long batches in one JVM spare the compiling.

## What these stories do not judge

The order of *confirmed* mail across a sender's streams. Real processes [showed that broken](../bugs/pushed-letter-passes-missed-ones.md) while the search passed, and `OrderOfStreamsTest` now draws stories for it. The model in `verify/models/mail` still has no series.
