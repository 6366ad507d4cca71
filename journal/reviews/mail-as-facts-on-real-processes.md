# A check of mail's promises after mail became facts

By a model that wrote none of the changes, on real processes. The build was c60cfd3de, with main at a2efdfc54 merged in. Its product code is that of 3d0463f3a, but for one file of the cleaner.
Up to 125 processes shared twelve cores.

**No mail was lost, repeated or wrongly attributed. One fault test failed: `mail-hosts` often refuses to call the hosts in a small network.** 4498513b refuses too.

## The promises, and what the records show

| promise | result |
| --- | --- |
| Each accepted message has one outcome within 60 s | Held |
| A confirmed message is shown, whole and with the right `from`, and stays until it is acknowledged | Held |
| A refused or `not_delivered` message is never shown | Held |
| A stream is shown in order, as an unbroken prefix, with no false `gap` | Held |
| After the reply to `ack`, no later connection at any router is shown the message | Held |
| A message keeps its `stream` and `seq`, and has `again` if it was shown before | Held |
| A resend with the same `key` is not shown, across the drop, the address, restarts and a move | Held |
| `answers` is the label of the stream that asked | Held |
| `reply_to` is the sender's own drop, and "mail to the mailbox's address has it too" | Never wrong. But see the second finding |
| A label that is used again loses nothing, and gives way to a label of the router's | Held. 22 messages were renamed so |
| A move to hosts keeps all mail, and a backup that moves later adds only what is new | Held |
| One host's failure is no break. A restored file is announced | Held |
| Mail that 4498513b stored opens whole | Held |
| A failed host serves again, and its operator can see that (R83) | **Broken**, for the operator |
| Lookups are fresh, and a restarted address is reached within 45 s | Held in one run of the harness: 521 lookups, and 18 restarts of at most 6.2 s |

## What ran

**A script for what is new**, seven times, with seeds 9101 to 9107. It had eight relays, three hosts, two routers that share two mailboxes, and a router of senders. Links had no added delay.
Senders mixed keyed and plain messages over the drop and the address, and sent failed and confirmed ones again. Readers changed routers every 2 to 14 s, and acknowledged at random. A third mailbox asked questions and checked the answers.
One mailbox moved from one copy to hosts, and its router was killed around then. Two runs began on 4498513b and were upgraded under load. Three had two readers at once, three had several hosts out together, and two used labels again.

In all there were 52,139 sends, of which 13,696 were resends, and 37,864 messages were shown. The faults were 61 kills, 28 old disks, 20 empty disks, 18 cuts and 14 pauses.
The script's judge knows an ack by label and `seq`, so it raised alarms in the two runs that used labels again. A second judge, which follows each message, then read all seven records. It found no repeat, and nothing that went without an ack. Neither judge was tried on planted faults.

| other runs | result |
| --- | --- |
| `router mail --seed 93019` | Kept: 8,322 accepted, 7,457 confirmed |
| `drops two --seed 93017` | **R83 broken twice.** No other rule was: 23,291 accepted, 22,783 confirmed, the slowest in 48.3 s. A wiped host once took 70 s to serve |
| `drops five --seed 93017`, and two `router --hosts` plans with kills, wipes and rollbacks (93018, 93020) | **Void**: the hosts could not be founded |
| An earlier review's upgrade script, from 4498513b, on eight relays | All opened whole: three kinds of mailbox, chats, a newsroom and invitations. So it did with kills during the first starts, without the newsroom |
| That script on 12 relays (twice) and on 26 | Stopped unfinished after three minutes, before any upgrade. 4498513b's `newsroom publish` said "no safe way" in one, and its `mail-hosts found` was still waiting in two |

## Findings

**1. `mail-hosts found` and `status` say "There is no safe way to the hosts" in small networks whose relays are all up.** This is open, and its cause was not found.
In `drops two`, the new host served within 21 s of each `replace`. But `status` refused about 60 times in a row, in two spells that spanned over five minutes. So the operator could not learn that the old host may be switched off.
`found` gave up in six runs of this build, and in all three that were repeated on 4498513b. This showed it in four runs of four, with seeds 93018 and 93020 on both builds, also once the machine's load had fallen:

    verify/harness/run router --nemesis none --hosts --routers 14 --load 0.2 --seconds 1 --delay 20 --seed 93018

Founding worked in all nine runs that had eight relays and all eight cards. [The earlier bug](../bugs/founding-finds-no-safe-way.md) with this symptom is marked as fixed. The refusal is explicit and loses nothing, but it keeps plans with hosts from giving a verdict.

**2. An answer on the asker's own open stream has no `reply_to`**, though its sender has a drop. In four runs, all 376 such showings lacked it, and all 2,013 answers on other streams had it.
The code adds it only to a stream that the sender opens, so the socket's sentence promised too much. It has been corrected.

## Not checked

Lying hosts, full disks, wrong clocks, expiry, sleeping routers, and promises 2 and 5. The new admission of streams and the new measure of load ran under all of this, but no run aimed to overload them.
