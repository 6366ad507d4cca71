# A router whose round trips take over 5 s is not back within 45 s of a restart

    Findings: W23, K57
    Status: open
    Test: SlowLineTest.beyondFiveItStillComesBack, SlowLineTest.andIfARoundTripTakesOverFiveSeconds (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it showed.** With 5.2 s added to its line, a restarted relay's destination was never reached.

**Cause.** [Dials and the clock took no answer that took over 5 s](line-too-slow-to-join.md), and a router that is unsure of the time does not publish.

**Partly cured.** Both now wait for up to 8 s on such a line. These are the seconds until the destination is reached, in virtual time, for a relay and an unlisted server on one to three seeds:

| added to the line, s | 3.2 | 3.8 | 4.4 | 4.9 | 5.2 | 6.5 | 7.5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 27 | 31 to 33 | 35 | 38 to 40 | not in 90 | not in 90 | |
| after | | | | | 40 to 49 | 52 to 82 | 55 to 62 |

**Cost.** The clock's excess error can be 2.5 s, where it was 1. It is taken off every deadline and freshness signature, as before.

**What is left.** A restart takes seven or eight round trips in turn, so from about 5 s it misses promise 4. Learning the time and the relays, building, and publishing each need the one before.
Saving that the line is slow could spare the first dial, which would only move the limit: for any design, some round trip is too long.
Beyond 8 s a router still cannot join. A signature is good for 24 s and is renewed at each replica after 16, which leaves little more for the error and the way there.

**Two more effects of slow lines,** by reading, cost speed and fail nothing. A line whose round trips stay over 1.15 s [counts as late](../decisions/lateness.md), so its timeouts stay stretched.
A router without a wide guard [stays at about 2.8 MB/s](../decisions/fast-transfers.md): drawing another guard for speed would let a peer that sends much have guards drawn.

**A second model, reading it at 15300e78, agrees that no fix covers every line.** But the line that was reported misses by at most 4 s, which is less than one of its round trips. So saving that the line is slow may cure that case, and is left to try.

## The router now says so

While a round trip may take over 5.6 s, which is 4.6 s and the margin, `status`, the console and the log say that a restart may need over 45 s (`SlowLineTest.itsStatusSaysWhetherTheLineIsTooSlowForThat`, `PageTest`).
Beyond about 8.5 s it recognises no answer at all, so it says only that no peer has answered.

**What can be proved, for a second reader.** A restarted router needs a round trip for the keys of an inbound tunnel, half of one to publish its lease, and a whole one to take the message and return the receipt. So no design keeps the promise beyond 18 s.
With the time and the relays learnt before any hop is drawn, which promises 2 and 3 need, and a handshake before those, it is four and a half, and the limit is 10 s. Between 5 and 10 s a better design would help, so this stays open.
To save that the line is slow would not pass the test, whose line becomes slow at the restart. To keep the first dials open for 8 s would, for one round trip. It was not built.
