# On starved cores, an address that was online was `not_found`

    Findings: K39
    Status: fixed
    Test: FalseDenialTest.norWhileRoutersAreTooLateForItsRenewals
    Found by: a model starving simulated routers, at ca6302b1

**How it showed.** Thirty simulated routers had 0.32 of a core for over three minutes. On two seeds of four, streams failed with `not_found`, though nobody had stopped.

**Cause.** The busiest routers were over a minute behind, so presumably no renewal of theirs arrived fresh. Replicas say *lapsed* for only 60 s, and then deny the record.

**Fix.** A floodfill warms up again while its links are late and two subnets' delays reach 1 s, as it does after a pause.

**Cost.** For 45 s after that, a message to an absent address times out instead of failing at once. A floodfill whose own round trips take 1.8 s never denies anything.
