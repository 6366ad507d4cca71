# A router took its own answers for proof that its line worked

    Findings: K42
    Status: fixed
    Test: DeliveryTest.whichDoesNotShowThatItsLineWorks, SilenceTest
    Found by: a model reading the journal, at bac96f4a

**How it showed.** A floodfill that has lost its peers dials itself, and answers. In virtual time it then counts as having heard a router. By reading, it could therefore blame and remove guards
for its own outage, and stay warm, and so sure that a record does not exist, though it had missed renewals. Neither was seen in a run.

**Cause.** [An earlier fix](dead-line-blamed-on-size.md) left those packets out of `status` alone. `Links.heardAt` and `answeredAt` still counted them, for all their other users.

**Fix.** Both leave out a link that the router has dialled to its own identity. The separate time for `status` is gone.

**Cost.** One more lookup in a hash table for each packet.
