# A peer could use up a destination's lookups

    Findings: D9
    Status: fixed
    Test: LookupFloodTest

**How it showed.** A stranger opened 100 streams a second from new addresses, with only an expired lease. The victim's own first contacts took up to 39 s.

**Cause.** Each such stream had its peer looked up, again and again, from the places and retries that the application's lookups need.

**Cure.** A stream that a peer opened makes no lookup. The first cure was a quota, which [the second pool](watching-endpoint.md) made needless.

**Cost.** A caller whose leases have all died is reached when it next sends its leases.
Only virtual time was run, as in the review.

**Attacked.** By reading: a published destination's accepted streams have a resolver that does nothing, so no variant makes a lookup.
The fake network of the streams' own tests still lets both ends look up.
