# In a surge, the crowd's own long messages timed out and were not refused

    Findings: new
    Status: fixed
    Test: OverloadTest, TransferPacingTest, SpliceTest

When many destinations sent long messages through relays that were too narrow for them, over a quarter of those that were accepted failed within the minute.

**How it showed.** Found by a developer who measured [the cure for surges](surge-stalls-conversations.md), in virtual time. Seventy destinations each keep four long messages under way, among 20 relays of 2 Mbit/s.

**Cause.** Transfers give way down to 250 bytes a second, and a message of 32 KiB needs over 600 by itself. Admission counted streams, and did not know how long their messages would be.

**Fix.** `Stream.hasRoomFor` takes a size. From the second report of congestion on, a long message has room only if the present rate would send it within 10 s, beside what other peers take meanwhile (`TransferAdmission`).
Otherwise it waits at its application, like one that finds the window full. Short messages are not affected. A byte stream does not know how much it will be given, so it then sends one frame of 1,000 bytes in each round trip.

| virtual time, in the minute from 90 s into the surge | confirmed and failed, before | after |
| --- | --- | --- |
| 16 KiB | 824 and 79 | 887 and 0 |
| 32 KiB | 386 and 149 | 437 and 11 |
| 128 KiB | 22 and 270 | 104 and 20 |

Each is one run, and "before" has [the lower first rate](surge-onset-delays.md). Those that still fail were [accepted before the rate fell](transfers-overtaken-by-congestion.md).

**What failed on the way.**

- Holding messages back kept each destination under 64 KiB, where transfers hardly yield, and conversations lost a third of their messages in the first 15 s. A destination that has held one back now counts as having much to send, for 20 s.
- A rate that is not used falls back at each report, so a long message could have waited for ever. Letting one try every 20 s made most of those tries fail. A message that waits now counts as use of the rate.
- Counting only the streams that were ready to send missed those that waited for a retry, and admitted several times too much. Counting all that had sent lately let peers that read nothing keep others waiting. Those count now whose fragments arrive.
- With 15 s in place of 10, half of the messages of 128 KiB failed.

**Cost.** Under lasting congestion a long message may get `no_capacity` after 55 s although it would have arrived. A caller of `Stream` must ask with the size that it will send.
A lone transfer that fills its line for two minutes, in kbit/s of virtual time, before and after: 1,327 and 1,293 on a line of 2,000 with messages of 512 KiB; on a line of 500, 277 and 305 with 16 KiB, 313 and 313 with 256 KiB, and 278 and 278 with 1 MiB.

**Attacked,** on real processes, beside a build without the change. Each figure is one run, on a busy machine.

| case | without | with |
| --- | --- | --- |
| Messages of 1 MiB, alone on a line of 500 kbit/s | 251 kbit/s | 251 kbit/s |
| Six byte streams on 128 kbit/s | Five were reset | Two were reset, and the others carried 14 kbit/s each |
| A tip of 6,000 KiB on 500 kbit/s | 162 s | 170 s |
| A tip of 1,500 KiB on 128 kbit/s | Not done in 300 s | 256 s |
| A long message beside shorter ones | Delivered | [Refused, and now mended](long-message-passed-for-ever.md) |

In the `surge` plan, seed 9401, 94 of the crowd's 556 accepted messages [still timed out](transfers-overtaken-by-congestion.md), and 73 others were refused. That plan also restarts their routers. Downloads from a host on a narrow line were only read.
