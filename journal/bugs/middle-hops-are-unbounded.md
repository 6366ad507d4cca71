# Nothing bounds the relays that learn a hidden address's guards

    Findings: K50
    Status: open
    Test: BusyHiddenAddressTest
    Found by: a model reading the documents and the journal, at bac96f4a

Every tunnel draws a new middle hop, which learns a guard. Renewals alone do that for ever, and a stranger's upload adds two. `fewRelaysEverLearnItsGuards` asks for four, as Tor's second layer of guards has.

**Not built:** lasting middle hops. Here they need three things besides the set itself. It must be saved with the guards, or each restart draws anew. It must turn over with 15% of relays an hour, within promise 4. And a gateway that sees the same four before two addresses can link them, which random middle hops prevent, so each address needs its own set, or a fourth hop.

It would not stop a guard from confirming an address, [two subnets from marking a relay](marked-relay.md), or [dead cards from leaving two guards](dead-cards-leave-two-guards.md) among nine relays. Nothing new was tried for those.
