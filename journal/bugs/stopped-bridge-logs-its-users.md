# While a bridge was stopped or full, its site logged its users

    Findings: K53
    Status: fixed
    Test: BridgeIT
    Found by: a model reading the documents and the journal, at bac96f4a

What the bridge does not take must get the site's own answer for a missing page. nginx rewrote the path for that, and logs by the rules of the last location.

**Fix.** In the block that `bridge nginx` prints, nginx asks itself for that page, so its log has its own address. If that fails it rewrites as before, since a different answer would show the bridge.

**Cost.** One more local connection for each such request. Operators must paste the block again.
