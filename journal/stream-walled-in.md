# A stream that its own earlier tries had walled in

**The problem.** The audit twice saw a stream time out unseen while a new stream between the same two worked at once: 1 of 588
undisturbed messages in `audit/run storm --seed 1`, and 7 of 952 in `audit/run restarts --seed 1` (real, 30 routers, shared machine).

**The cause, as far as it is known.** No relay may be the guard of one try at a message and the gateway of another. Each failed try
so bars a guard and a gateway, and in a small network a few tries can bar everything. A tunnel was replaced only when a gateway
was a hop of all our tunnels, and only when no lease at all was left, dead ones included. The audit's records hold no paths, so it is
inferred that this was their cause. The stream search had met it too, and excused it: with the excuse narrowed it failed for one
seed of 60.

**The choice.** A tunnel is now replaced whenever a new one would open a way to a barred lease, also while dead leases are still being
tried. The rule is unchanged, and so is the limit of one forced replacement in 30 s. The narrowed search passes 200 seeds.

**What is left.** If each of the peer's gateways has been the guard of an earlier try, no tunnel of ours helps. In three simulated runs
of 30 routers, 45% of them killed four times, that was three of the four streams that timed out, before the change. Asking the peer for
other leases would cure it, but would tell the peer who our guards are, so the message fails instead.
