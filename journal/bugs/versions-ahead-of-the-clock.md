# After the whole network's time has gone back, a restart is slow

    Findings: new
    Status: fixed
    Test: RestartAfterClockStepTest, OutcomesTest

If the clocks of most routers are set back together, then until they have made up the step, an address whose router restarts could be unreachable for about 50 s, where promise 4 allows 45. An address that stays online sent no `published` events meanwhile.

**How it showed.** Found by the author of another cure, in a search for siblings of [the lost address](clocks-go-back.md), with 8 floodfills in a virtual network. Every clock went back by an hour, and the owner restarted 0, 15, 40 or 70 s later.
It was found again after 46, 48, 52 and 52 s. Lookups timed out, and none said `not_found`. With 20 floodfills it was found after 19 s, at other replicas, and later lost for 5 s. A step of 40 s did no harm.

**Cause.** Versions come from the clock, and never fall within a run. So the old run's stay an hour ahead, and the new run's are lower. Replicas answer *superseded* until they forget the old record, 60 s after its last renewal.
`Publisher.announce` waited for the clock to pass the version, hence the missing events.

**Rejected.** Letting any fresh record replace one that is not fresh. A floodfill cannot tell the new run's record from a replay of one that is an hour old, so an old record could displace a newer one.

**Fix.** A replica answers a superseded store with the record that it holds. The owner checks its own signature, and publishes a higher version at once. A signature that was made during this run is a duplicate's, and is
left to the slower check for those, or the two routers would race. A version that is over 14 s ahead of the clock is announced without waiting, since those that were announced before the step are ahead too.

**Three siblings,** found by the author of this cure, by reading:

- **A message could be delivered twice.** A stream that has had no answer starts again at a new incarnation if it first sent after that began. It compared a time from before the step with one from after it.
  The first cure made the monotonic clock agree, which [was not enough](first-message-twice.md).
- After a stop of over a minute no replica has the old record, so the versions do fall. An open stream ignored the new incarnation, and its next message took 52 s to fail. A session that is 35 s old now believes any fresh lease set.
- A duplicate whose version was ahead of the clock was never outranked, so only one of the two routers warned its operator.

**Cost.** The reply to a superseded store is two or three cells and not one. Older routers take it for a failure of the replica, and do not detect a duplicate by it.
A stream that is 35 s old now ends with `peer_restarted` when it sees a duplicate with a lower version too.

**What a step still does.** It is outside the assumption about clocks, since times from before it were an hour wrong. Leases from before it keep an `expires_at` that is an hour too late, and version numbers can fall as above.

**Rerun.** The four restarts above, in the virtual network. Each test fails without its cure.

**Attacked,** on real processes. Every clock went back by an hour, and owners restarted 0, 15 and 70 s later. Each was reached within 5 s, and announced a version 101 above its last. `all-clocks` and `twin` broke no rule on seed 9502.
The double delivery was cured only if the sender's clock went back too. By reading, a hostile replica can show an owner a stale signature of its present version, and so make it publish a new one about twice a minute, or at each round of its first 6 s.
That costs little, and the replica could already ask for the record again. The rewritten `RestartAfterClockStepTest` is stricter: it keeps the case of 70 s and the 45 s, and now needs a delivery.
