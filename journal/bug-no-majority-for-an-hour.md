# A router that finds no majority for the time waits an hour

    Findings: new
    Status: open
    Test: WrongClocksTest

In a network of under ten subnets, a router that starts while half of its peers' clocks are wrong stays without the time for an hour,
even if they are corrected seconds later. Its destinations cannot be reached meanwhile, which breaks promise 4. A restart ends it.

**How it showed.** Among five routers, two were a minute wrong for the first 10 s after a third restarted. That one had the time after 3,590 s.
Nobody need lie: machines that start together after a power cut may not have set their clocks yet.

**Cause.** While it has under nine samples and lacks the time, `TimeSampler.askSome` leaves out every subnet that has given one.
Once all have, it asks nobody until the samples expire. `557cbaf4` had the same rule.

**To try.** Ask those subnets last, and do not leave them out.
