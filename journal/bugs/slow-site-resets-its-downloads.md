# A site on a slow line reset downloads that began together

    Findings: new
    Status: fixed
    Test: PeerAllowanceTest.downloadsThatBeginTogetherOfferNoMoreThanASlowLineCarriesInTime
    Found by: a model testing the clients, at 48c9be0a

**How it showed.** At 512 kbit/s, six downloads of 500 kB were all reset after 46 s, with bytes still arriving.

**Cause.** Until a destination has measured its rate, it accepts 256 KiB from each stream. A message that is not sent in 45 s ends its stream.

**Fix.** A byte stream can always wait in its socket. So a destination's streams together offer only 256 KiB more than has lately been confirmed. Each also has a small allowance of its own, so that visitors who withhold receipts cannot stop the others.

**Cost.** On a site that has been idle, an answer of over 256 KiB can take one or two more round trips. That is by reasoning, and was not measured.

Since then [admission](../decisions/one-admission.md#the-second-day) has taken the place of the byte streams' own limit.
