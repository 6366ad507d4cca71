# A flood of new streams failed other people's first messages

    Findings: new
    Status: fixed
    Test: NewStreamFloodTest, CrowdTest, PowDifficultyTest, PlaceRenewalTest, verify/harness/run siege

**How it showed.** [The siege](../../verify/harness/README.md) confirmed 583 of 600 messages, and the others failed with `peer_full`. Its `streams` attack alone failed 30 of 72.
In the test, 250 streams a second failed 11 of 20.

**Cause.**

1. The flood [filled the destination's places](idle-streams.md), which then admitted 50 session inits a second.
2. `ShareController` took the dropped ones for an overload, and lowered the published share.
3. Only honest senders respect the share. They were barred, and failed after 9 s, however much they would have paid.
4. The effort rose by two bits in 10 s, and only while paid session inits were dropped. A flood that stayed just under the capacity held the share low for nothing.

**Cure.** The share is now only the part that gets in *free*. Whenever it is lowered, the lease set names an effort, and a barred stream goes as soon as it has paid that.
So senders wait for their solution, which is what [an earlier attempt](../decisions/surge.md#a-flood-that-bars-newcomers) lacked.

The effort follows a price that each sale raises and time lowers. It settles where stamps arrive as fast as they can be served, whatever the flood chooses to pay, within seconds.
That replaces the rules for raising and lowering the effort. To outbid an honest sender, a flood must pay about 50 times a second what that sender pays once.

**What lost,** on paper:

- *Leave the share alone while the places are full.* A flood can also lower it by making ACKs queue. And an honest crowd would retry for 52 s and not be refused.
- *A queue in order of work,* as Tor has. It must keep the session inits, and gives the same price.
- *Bar only while the load proves much work.* Beyond that amount of work, an honest sender could not win by paying more.

**Cost.**

- Under a flood, a first contact takes at least a third of a second of work.
- An honest crowd pays its way past the share until the price has risen beyond it, so its overload lasts some seconds longer. Those who are refused have then worked for 9 to 35 s, and were refused in 9 s before.
- The effort may be up to 28. Older routers reject a lease set with more than 20.

**What remains by nature.** Whoever has the hashes of some hundreds of honest senders cannot be told from them. [The threat model](../../docs/threats/floods.md) has the figures; a graphics card is enough.

**Rerun.** Simulated, one run: `strangers.json --routers 1000 --duration 20 --set traffic.messages_per_router_minute=288` fails 959 of 86,657 messages, all with `peer_full`, against [1,280](idle-streams.md). Larger crowds were not run.

The whole siege on real processes, twice for ten minutes on four cores, gave each time 600 of 600 messages and 120 of 120 visits, with no reserved cell dropped, in 266 MiB.

**Attacked.** The simulator's [stamps were too easy](stand-in-stamps-too-easy.md). Before that was mended, `crowd.json --duration 40 --seed 101` broke no promise, but refused 45,641 of 217,680 messages with `peer_full`, and 11 timed out.
That crowd needs twice the places that there are. By 42 s it had 165,007 delivered, against [189,985](idle-streams.md) in a run before this cure, which had a fifteenth more places. `overload` and the full `strangers` were not run.
