# On a congested network, a router reset visits through SOCKS and SAM

    Findings: new
    Status: fixed
    Test: SpliceTest

**How it showed.** The rerun of [the cure for estimates of narrow lines](batches-reorder-trains.md) had 2 of 55 visits between healthy routers reset, which breaks R53. Its second reader traced that on real processes:
with eight of twelve routers on 1 Mbit/s and three visitors at each end, 20 of 77 were reset, and a line added to the log showed 18 frames that the sender's own router had refused. No bytes were wrong, and no cut looked like an orderly end.

**Cause.** A byte stream asked whether there was room for the longest frame, and then sent a shorter one. But `TransferAdmission` favours a message that is longer than the last one that it accepted, so it admitted the question and refused the frame, even one that was 13 bytes shorter.
A refusal ends the stream. The rule applies only once the rate is limited again and again, which honest estimates of narrow lines make common.

**Fix.** It asks about the exact length before it takes the bytes from its socket. Without room it sends one short frame in each round trip, as it already did when there was no room for a full one.

**Rerun.** The same load: none of 81 visits was reset. Both runs shared four cores with other work, and both broke R13, with about 9% of messages failed or refused. The second also broke R14 twice in its first 25 s. [Runs side by side](transfers-overtaken-by-congestion.md#on-narrow-relays) gave no sign that this fix is to blame.

**Cost.** A stream looks at its socket once more whenever all that it sent has been confirmed. Not measured.

**Attacked.** On real processes, 348 connections through SAM carried 44 MB in writes of many lengths, with half-closes, slow readers, and nine pauses or cuts of 2 s. Every byte arrived once and in order. Those lines were wide.
On the narrow lines above, two more runs had 193 visits, with none reset and no wrong bytes. The first shared its cores, and broke R53 all the same: two visits were refused as they connected, after 30 s and 4 s, which are the waits of the backlog of new streams.
Both broke R13, with 8% and 2% of messages failed or refused, and R14 once. Those were not traced. By reading, a frame's header has a fixed length, so the length that is asked about is the one that is sent.
