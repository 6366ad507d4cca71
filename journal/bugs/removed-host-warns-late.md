# A removed host said so up to a minute after it had heard

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** In the rerun of [the story of the hosts' numbers](adopt-renumbers-hosts.md), on real processes. 70 s after `publish`, the removed host's `status` did not say that it had left the roster.

**Cause.** Two waits of up to 60 s: until the host next called a peer, and until it next made its list of warnings. A tester measured 53, 64 and 93 s.
The spare folder was a wrong guess: its extra commands only moved `publish` to another point in those minutes. A tip that was sent at once went to the other hosts only, since a source believes the newest roster that any host shows.

**Fix.** The warnings are made again whenever the roster changes. That goes for those about forks and expiry too. The first wait remains unless [an added host calls](removed-hosts-never-told.md).

**Cost.** None. **Rerun.** That story, on real processes.

**Attacked.** By a tester, by reading only. The digest takes no lock, only a signed roster or prekey changes it, and the upkeep pauses between its rounds. Nothing was found.
