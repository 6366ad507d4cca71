# A flood could end streams by pulsing the price of a place

    Findings: new
    Status: fixed
    Test: PlaceRenewalTest

**How it showed.** In the test, a flood that paid at most 17 bits ended a conversation whose router answered every notice. [Outbidding it](flood-of-new-streams.md) was meant to take about 22.

**Cause.** A notice was repeated every 3 s, and the price falls six bits in that time. The flood bought places in a burst just after each notice, so each stamp arrived too low, and each repeat named the same low effort.

**Cure.** A stamp that is refused is answered at once with a notice of the present effort. The flood must now stay ahead in every round trip, until the work is too long for the notice's 10 s.

**What lost,** on paper. If a notice's effort were binding, a flood could collect cheap notices and pay them together, which raises the price by 40 bits. Naming the recent peak lets one burst in 10 s hold the effort beyond everyone.

**Cost.** One datagram for each refused stamp. Only virtual time was run. The first two attempts at the test passed without the cure, since their flood let the table drain.
