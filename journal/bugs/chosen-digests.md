# A floodfill could choose a digest, and so escape gossip

    Findings: new
    Status: fixed
    Test: CraftedDigestTest

One floodfill issued a new router info with the same 16-bit digest as its last, and announced it to all floodfills. A router that had the old one still had it two minutes later, and nothing would have replaced it.
So each router could be left with the version, and the port, of the second in which it started. By reading, a floodfill could also give its bucket the digest 0, which hid all others in it from every starting router.

**The cause.** The digest had no salt, covered only the id and the date, and used 0 for "send everything" too.

**The fix.** It covers all that is signed, and is salted with the question's first bucket, which was already random. So no field is added. Only an empty bucket has 0.

**The cost.** Digests are computed for each question, in one pass over the table, and a router info is 16 bytes larger in memory. Routers of older commits exchange whole tables with newer ones.

**What was run.** The first test failed before. The second could not show the old fault in a short time, and guards the new rule. Nothing was run on real processes.

**Attacked.** By reading only. Gossip draws a new salt for each question, and a verifier's question keeps the salt of its digests. I found no way to hide a difference for long.
