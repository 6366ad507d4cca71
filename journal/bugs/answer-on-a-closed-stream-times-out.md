# An answer on a stream that the peer had closed timed out, minutes after any fault

    Findings: new
    Status: fixed
    Test: LateAnswerTest
    Found by: three models testing the core under load, at bac96f4a and later

**How it showed.** In three runs on real processes, all failures between untouched ends (8, 2 and 5) were answers on a stream that the peer had opened. Most were `unknown` with `timeout` after 52 s, and two after 8 to 10 s.

**Cause.** The END that closes a stream was sent once, and a side that had received no message then erased its keys. If a relay had just died, or either line was down, the peer kept a half-open stream for up to nine minutes, and accepted messages on it that nobody could answer.
The two short timeouts fit this: each came 300 s after four relays had died, which is how long a stream probes a silent peer.

**The wrong guess** was that the responder had only dead reply leases. In virtual time a user opened 240 streams and closed 112, through cuts of 19 s. Afterwards the site answered on all that it thought open:

| cut off | answers on open streams, delivered | timeouts before, all on closed streams | after |
| --- | --- | --- | --- |
| 6 of 22 relays, two draws | 128 of 128 | 7 and 9 | 0 |
| the site, the user, or both and the relays | 128 of 128 | 24 each | 0 |

**Fix.** The peer confirms an END with its own. Until it does, the END is repeated four times in 200 s, by other routes, and with a lookup from the second on. Nothing is repeated or confirmed among queues.

On twelve real routers, ten streams were closed while the site was cut off for 12 s. Its answers 25 s later all timed out at bac96f4a, and are now refused with `stream_closed`.

To linger passively for five minutes would cost no datagram, but would keep every closed stream's keys that long, and does nothing once the peer's leases of us are dead.

**Cost.** One more datagram of 128 bytes for each stream. Its keys are erased a round trip later, or 215 s later if no confirmation comes. A side that had received messages now erases them sooner.

**Limit.** A stream still stays half open if its peer's destination has closed meanwhile, if the fault or the congestion lasts 200 s, or if the peer never heard from it. The failure is then explicit, as before.
