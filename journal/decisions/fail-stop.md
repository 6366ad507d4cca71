# Fail-stop: a router that meets a bug exits

*Begun on 2027-01-04, at `23c21ad`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** The event loop caught every unchecked exception, counted it and went on. Nothing was rolled back. The link had
already recorded the packet, so the rest of its frames were acknowledged and lost, and a timer that threw before setting itself
again never fired. It was found by reading (finding 26 of [the review](../reviews/internal-reviews.md)). The reason for going on had been that
a bug which a packet can reach should not switch routers off. But the promises are argued for routers that run correctly or stop,
and for no third kind.

**The options.** These were compared by argument; there is no number to trade.

| | for | against |
| --- | --- | --- |
| A new core in the same process | needs no supervisor; saves the JVM's start | The core calls the daemon's listeners, and they call the core. An exception unwinds through both, so mailboxes, byte streams and SAM sessions may be half-updated too. Each would need a recovery path that almost never runs. |
| Exit for the core's exceptions, go on after the daemon's | a bug in SAM costs one connection | The same interleaving: only a stack trace tells whose exception it was. The daemon's own state also carries promise 1. |
| **Exit for any exception on the router's thread** | It is the same as SIGKILL, which the audit, `MailboxCrashIT` and the power-loss check already exercise. It deletes code. | Without a supervisor the router stays down. |

**What it does.** The loop sends nothing more, not even the packets already sealed in that turn, and closes its sockets. The process
logs the exception and halts with status 1. It saves nothing. Applications see their socket close, which already means that
everything waiting has failed with an unknown outcome. A mailbox confirms only what is synced, and comes back with the router.
An `IOException` on a local socket still closes only that socket.

**A crash loop.** Whoever finds a packet that makes the core throw can now stop a router as often as it starts. A new core in the
same process would lose every tunnel just the same, and the old behaviour let that packet disable a timer unnoticed. So:

- The systemd unit never gives up, and waits a fixed 2 s. Backing off would lengthen the outage that each packet buys.
- Saved guards are kept over a crash. Discarding saved state might escape a poisoned entry, but would let an attacker make a
  router draw guards until it drew theirs. The price is that a saved entry which throws at every start needs the operator.
- The defence is to have no such packet: the fuzz targets and the simulator treat any exception as a failure.

**Checked** on real processes. `FailStopIT` throws once through the core of a router that hosts a mailbox, and expects the exit,
the closed socket, the confirmed message after a restart, and a new delivery. With the old loop the process is still running when
the test gives up. `RouterLoopTest` throws from each of the six places from which the loop runs code.
