# Shorter messages could keep a long one waiting until it was refused

    Findings: new
    Status: fixed
    Test: TransferTest

On a narrow line, a destination that kept sending messages of 16 KiB to one peer could not send a much longer one to another. That got `no_capacity` after 55 s, with no fault anywhere.

**How it showed.** Found by the second reader of [the admission of long messages](crowd-transfers-time-out.md), which caused it, on real processes. Each long message was sent when the last had its outcome.

| `--up-kbit`, and the long message | seconds to each outcome, before admission | with it | now |
| --- | --- | --- | --- |
| 300, 384 KiB | 36, 33, 32 | refused, refused | 48, 34, 30 |
| 500, 640 KiB | 34, 32, 32 | 41, refused | 39, 30, 31 |
| 500, 512 KiB | 27, 25, 25, 24 | 35, 56; in another run 32, 71 | 30, 24, 25, 24 |

**Cause.** A message had to fit in 10 s of the present rate. A lone sender gets there on any line, since its rate doubles while it waits. Shorter messages keep the line full, so the rate stays at what the line carries.

**Fix.** A message that is longer than the last one accepted also has room if it fits in 20 s of the rate that has been sustained (`TransferAdmission`). Shorter ones to another peer take half of that, which leaves it just enough time.

**What lost.** All are in virtual time, with the crowd of `OverloadTest`, where 4 and 7 messages of 32 KiB failed in a minute, and about 450 were confirmed.

- Giving every message the 20 s made 18 and 27 fail. Messages of one length do not need it, since they all wait alike.
- Neither a longer average nor a bound from the lowest recent rate brought that under 15.
- On paper: serving the waiting messages in order. Under other people's congestion, one that can never go would then stop all that could.

**Cost.** In a surge of messages of mixed lengths, 16 to 64 KiB, 23 and 18 now [time out](transfers-overtaken-by-congestion.md) in a minute, where 6 did. About 440 are confirmed, where 490 were.
A message that needs over 20 s of the whole line still waits for the shorter ones to pause. Beside them it would have needed over 40 s of the 47 that it has. That is [an open bug](longest-messages-lose-to-shorter.md).

**Attacked,** on real processes. The first case held: 42, 30 and 30 s. So did 512 KiB on 300 kbit/s, and 768 and 880 KiB on 500, though two of those five took 80 s with the wait for room.
No shorter message failed or was refused, and the longest wait of one was 37 s. Still longer messages fail, as they did before. Shorter ones to several peers at once were not tried.
