# Among few relays, the first message to a restarted destination could fail though it was ready

    Findings: K80
    Status: fixed
    Test: FewRelaysTest.aRestartedDestinationIsReachedInTime
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** With four or five relays left, a destination restarts and publishes. A sender that never spoke to its old run gets `peer_restarted`. Its next message is delivered within the 45 s. The test asked for the first one until ee652a8f.

**Cause.** A replica that has become the receiver's guard is not sent the new lease set, and serves the old one for up to 24 s. The sender has then sent data to the old run, and must not send it again.

No promise is broken, since promise 3 allows that record and the failure is explicit.

**Fix.** A lookup asks two floodfills, and took the first record that came. With eight subnets of floodfills or fewer, and within a minute of a failure, a first lookup now hears both and takes the newer.
On six other seeds, the first message failed in 5 of 54 cases before, and in none after. That draft also waited after a start; without that, 27 cases on three seeds pass. The test asks for the first message again.

**Again, on 2027-01-10.** The test still failed on 3 of 13 seeds, and a change to credit made its own seed one of those. Such a lookup now asks three floodfills, and seeds 0 to 24 pass.

**Limit.** If all of those have the old record, the result is as before, and promise 3 allows that. Only sending no data before the peer has answered would rule it out, at a round trip for every stream.

**Cost.** Such a lookup takes as long as the slowest answer, or one timeout if that floodfill is dead.
