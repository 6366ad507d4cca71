# `publish` dropped a silent host that the others had forgotten

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** In an attack on [the rule for silent hosts](silent-host-dropped.md). Host 3 is added while host 2 is cut off, and hosts 1 and 3 sign for a tip. Host 3 stops. Host 1 loses its disk, and catches up with host 2.
Host 3 is removed, and `publish` succeeded without `--abandon`, though host 3 had the last copy. Starting a fourth host did the same, with no `publish` at all.

**Cause.** A host counted as leaving only if the roster in use named it. Hosts 1 and 2 had caught up, on a roster from before host 3.

**Fix.** The new roster lists the hosts that were added since the one in use, and any of those that it lacks is leaving too. Once host 3 is back it gives the others its roster, and is removed like any other.
An added host offers the roster in its key only if all that it lists anew is added hosts.

**Cost.** Nothing shows that a host was added by mistake and never started, so removing it needs `--abandon`. The refusal and the guide say so.

**Rerun.** Both cases in `PublicationTest`, where they failed before. The first on real processes, as `a_silent_host_is_forgotten_and_then_removed`.

**Attacked.** A second reader looked for a way round by the rosters in between, by two added hosts that introduce each other, and by `adopt`, and found none. That was by reading, with no new test.
