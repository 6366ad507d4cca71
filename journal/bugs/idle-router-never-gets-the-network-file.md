# A router with no destination never fetches a newer network file

    Status: open
    Test: StrandedRouterIT.oneWithNoDestinationFetchesANewEditionAtItsStart (expected to fail)
    Found by: a model testing b664abbb

**How it showed.** A router that does not relay, and has no destination open, kept the older edition, and so heard of no new version. The guide says that it has it at its next start. Opening a destination mends that.

**Cause.** `NetworkFileFetcher` fetches only through a destination's tunnels, so that nobody can withhold the file from a chosen machine.

**Next.** Open a throwaway destination for it in `core`, as a sleeping router does, which gives way to any of its user's. One that the daemon opened would count against `--max-addresses`, and show in `status`.
