# After the whole network's time has gone back, a restart is slow

    Findings: new
    Status: open
    Test: RestartAfterClockStepTest

If the clocks of most routers are set back together, then until they have made up the step, an address whose router restarts can be unreachable for about 50 s, where promise 4 allows 45. An address that stays online sends no `published` events meanwhile.

**How it showed.** In a search for siblings of [the lost address](bug-clocks-go-back.md), with 8 floodfills in a virtual network. Every clock went back by an hour, and the owner restarted 0, 15, 40 or 70 s later.
It was found again after 46, 48, 52 and 52 s. Lookups timed out, and none said `not_found`. With 20 floodfills it was found after 19 s, at other replicas, and later lost for 5 s. A step of 40 s did no harm.

**Cause.** Versions come from the clock, and never fall within a run. So the old run's stay an hour ahead, and the new run's are lower. Replicas answer *superseded* until they forget the old record, 60 s after its last renewal.
`Publisher.announce` waits for the clock to pass the version, hence the missing events. The `expires_at` of leases from before the step also stays an hour too late.

**Rejected.** Letting any fresh record replace one that is not fresh. A floodfill cannot tell the new run's record from a replay of one that is an hour old, so an old record could displace a newer one.

**To try.** Let *superseded* carry the held record. The owner checks that it signed it, and publishes a higher version. That changes the protocol, and `announce` needs another rule first, or the new run would be silent too.
