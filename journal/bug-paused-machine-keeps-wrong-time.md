# A paused virtual machine kept a wrong time for minutes

    Findings: A1, F6
    Status: open
    Test: PausedMachineTest, NetworkClockTest, NeighbourClockTest

If a virtual machine is paused with both of its clocks standing still, a message that reached it just then can be handed over when it
wakes, however late that is. The router finds the right time within seconds, but not always before that.

**How it showed.** After such a pause a router called a wrong time synchronised for 2 to 11 minutes. Its addresses were `not_found`,
its lookups returned expired leases, and it handed over old messages.

**Cause.** Only a difference between the two local clocks made a router ask again. Otherwise it took one sample a minute, and eight
had to be replaced before the median moved.

**What is fixed.**
- A guard that stops answering, or a link that fails, makes `TimeSampler` ping one peer on a new link. Three pings in a row that get
  another time, or no answer while nobody at all is heard, put the time in doubt. The router then neither resolves, publishes nor hands
  over. Two peers can confirm the old time, and it takes a quorum of new samples to replace it.
- A guard that gets no ack keeps probing for seconds, and every probe bears its clock. So the packets in the socket show that its clock ran
  while ours stood (`NeighbourClock`). That puts the time in doubt while they are read, before the turn hands anything over. It also catches a
  short pause that the links survive.
- An application's `lookup` no longer uses the cache. A floodfill whose clock is right returns nothing stale, so even a lookup in the
  first millisecond is right.

**Why the rest has no fix.** Take any run in which a router hands over a message, and insert a pause of both clocks just before that
step. The router's memory, clocks and socket are the same in both runs, so it hands the message over in the second too. Requiring
recent word from a neighbour does not help, since "recent" is measured by a clock that stood still. A ping after each arrival would not
close it either: the answer can lie in the socket as well as the message can. It would cost every message a round trip, so I
did not build it. In practice a message is late if the pause began after it was read, if the machine's queue kept no later packets, or if
a busy relay's first batch of packets held less than a second of them. The message arrives once, and its
sender was told `unknown`. The real cure is outside the router: a guest whose wall clock is set on resuming sees an ordinary suspend.

**Cost.** Up to one handshake in 5 s while links are failing, and four more after a warning. A router that was cut off for over 5 s needs
two answers before it builds tunnels again. A hostile guard can suspend hand-overs for two round trips, once a minute. `lookup` always takes a round trip through tunnels.

**A wrong guess.** The first version pinged on existing links. Those are dead after a pause, and it took 3 s longer.

**A test was replaced.** `ClockQuorumTest.aRouterThatWasPaused…` allowed 120 s. `PausedMachineTest` allows 3 s, and 12 s on an idle router.

**Rerun.** `record pause-vm`, twice on real processes: no stale lookup and no false `not_found`. On waking, 14 messages were handed over late
without `NeighbourClock`, and 7 with it, on another seed. So that check has been shown to work only in virtual time. I did not trace the 7. The
paused router was also a relay, so its first batch of packets was probably too short. Try next to read the socket until it is empty, or for
a few batches, before the turn ends.
