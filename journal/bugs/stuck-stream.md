# A stream stayed stuck for 52 s after many relays died

    Findings: Z1, K5
    Status: fixed
    Test: RouteRequestTest, RouteSelectorTest

**How it showed.** In a network of twelve, half died. A message between healthy ends then failed with `timeout`, and so did all behind it:
`sim scenarios/small.json --routers 12 --crypto stand-in`, seeds 8847 (18 messages) and 9355 (2).

**Cause.** Both seeds were traced, and are the same. The roles moved, and a relay that had been the gateway or endpoint of an early try became a guard. Both outbound
tunnels went through it, so `PathConflicts` rightly barred them, and the stream asked only for new leases. A second guard was up and permitted. The pool passed it over, because
the builds that failed at dead hops had counted against it.

**Fix.** A stream that only its own tunnels keep from every lease makes a `RouteRequest`. The pool puts a standby tunnel that meets it in use, or builds one: through the first
usable guard of the sample that has not seen the destination, whatever its count of failures, and to an endpoint that was not a first hop. No guard is drawn for it.

The review suggested failing at once if there is no such guard. The stream keeps asking instead, since roles go on moving for some seconds and relays come back. It still fails in time.

**Cost.** A build, at most two a second for a destination. In a small network, a peer that names gateways in the margin between the roles can have one tunnel rebuilt. In a large one no lease
that is heeded can rule a tunnel out.

**Rerun.** Both seeds, which are unchanged up to the moment of the request: no message fails. Two real rounds of `verify/audit/small` passed, which shows little, since it appeared in 2 to 5% of them.

**Attacked.** The guard for a request came from the whole sample, so in a small network a peer could bring a guard into use that had no place, even at a source. It now comes from those that have one (`GuardSetTest`). By reading, no request gives a relay both ends: `PathConflicts` judges the tunnel again when it is used.
