# Dead cards were blamed on a firewall

    Status: fixed
    Test: ClientRouterTest

**How it showed.** With six of a list's eight relays stopped, `tip send` said that UDP seemed to be blocked. The page did not mention the list at all.

**Fix.** Both name an old list first and a firewall second, with the cure of each.

**Why it does not dial the other two.** A source dials only the half of its list that is unlikely to end a tunnel. A relay in the other half could see both the source's address and the call, and which do is not known before joining.

**Why it cannot tell the causes apart.** Silence is the same in both. An ICMP "port unreachable" would not settle it: a machine that is off sends none, and a firewall that rejects sends just that.
