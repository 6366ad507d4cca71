# A router with no destination never fetched a newer network file

    Status: fixed
    Test: StrandedRouterIT.oneWithNoDestinationFetchesANewEditionAtItsStart
    Found by: a model testing b664abbb

**How it showed.** A router that does not relay, and had no destination open, kept the older edition, and so heard of no new version. The guide says that it has it at its next start.

**Cause.** `NetworkFileFetcher` fetches only through a destination's tunnels, so that nobody can withhold the file from a chosen machine.

**Cure.** While a fetch is due, the daemon opens a throwaway for it, which gives way to any other destination. It is not done in `core`, since a source's program must build nothing before its call.

**Cost.** An idle router builds one set of tunnels 10 s after its start, and about every three hours. `status` lists that destination for 10 s.
