# A paused virtual machine kept a wrong time for minutes

    Findings: A1, F6, K11
    Status: no fix is possible
    Test: PausedMachineTest, NetworkClockTest, NeighbourClockTest, RouterLoopTest

If a virtual machine is paused with both of its clocks standing still, a message that reached it just then can be handed over when it
wakes, however late that is. The router finds the right time within seconds, but not always before that.

**How it showed.** After such a pause a router called a wrong time synchronised for 2 to 11 minutes. Its addresses were `not_found`,
its lookups returned expired leases, and it handed over old messages.

**Cause.** Only a difference between the two local clocks made a router ask again. Otherwise it took one sample a minute, and eight
had to be replaced before the median moved.

**What is fixed.**
- A guard that stops answering, or a link that fails, makes `TimeSampler` ping one peer on a new link. Three pings in a row that get
  another time, or no answer while nobody at all is heard, put the time in doubt. The router then neither resolves, publishes nor hands
  over. Over half a quorum [can confirm](two-peers-confirm-a-wrong-time.md) the old time, and it takes a quorum of new samples to replace it.
- A guard that gets no ack keeps probing for seconds, and every probe bears its clock. So the packets in the socket show that its clock ran
  while ours stood (`NeighbourClock`). That puts the time in doubt while they are read, before the turn hands anything over. It also catches a
  short pause that the links survive.
- The event loop reads a new backlog to its end, up to 8,192 packets, before the turn hands anything over. It used to read 128, which on a relay
  could be less than the second that shows a pause. A backlog that lasts is a flood, and is still read 128 packets a turn.
- An application's `lookup` no longer uses the cache. A floodfill whose clock is right returns nothing stale, so even a lookup in the
  first millisecond is right.

**Why the rest has no fix.** Take any run in which a router hands over a message, and insert a pause of both clocks just before that
step. The router's memory, clocks and socket are the same in both runs, so it hands the message over in the second too. Requiring
recent word from a neighbour does not help, since "recent" is measured by a clock that stood still. A ping after each arrival would not
close it either: the answer can lie in the socket as well as the message can. It would cost every message a round trip, so I
did not build it. In practice a message is late if the pause began after it was read, if less than a second of later packets is in the socket with it, or if
the router was already behind with its socket. The message arrives once, and its
sender was told `unknown`. The real cure is outside the router: a guest whose wall clock is set on resuming sees an ordinary suspend.

**Cost.** Up to one handshake in 5 s while links are failing, and four more after a warning. A router that was cut off for over 5 s needs
up to five answers before it builds tunnels again. A hostile guard can suspend hand-overs for that long, once a minute.
The first turn of a flood can read 8,192 packets before any timer runs. `lookup` always takes a round trip through tunnels.

**A wrong guess.** The first version pinged on existing links. Those are dead after a pause, and it took 3 s longer.

**A test was replaced.** `ClockQuorumTest.aRouterThatWasPaused…` allowed 120 s. `PausedMachineTest` allows 3 s, and 12 s on an idle router.

**Rerun.** `record pause-vm` on real processes: no stale lookup and no false `not_found`. On waking, 14 messages were handed over late
without `NeighbourClock`. With it, seeds 1 to 3 showed 1, 3 and 7. Once the loop read the whole backlog, the same seeds showed none.
That test stops a process, whose socket keeps filling. A real hypervisor may drop those packets, or pass them on gradually.

**Attacked.** A second reader mended the short read, and the confirmation by two peers. I agree that the rest has no fix. Whatever a router checks, and whoever it asks,
the pause can fall between the last check and the write, and no later input can take the write back. The application cannot apply the message's `deadline` either, since its clock stood still too.

**A ping only after a silence** was suggested later, and not built. A pause of both clocks is no silence to the router, which sees no time pass, so the ping would not be sent in the one case that needs it.
