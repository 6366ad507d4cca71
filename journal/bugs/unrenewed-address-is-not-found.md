# An address whose renewals are lost in an overload is called offline

    Findings: new
    Status: open
    Test: FalseDenialTest and OpenBugsTest, for the first ten minutes. FalseDenialTest.norIsAPersonAfterTenMinutesOfThat (expected to fail) for the rest
    Found by: `sim --explore --unlisted --seed 950071` at 363b3795

A record is fresh for 24 s. Floodfills keep it for 60 s, and meanwhile say *lapsed*, so that a sender waits for an owner that is only late. After that they say `not_found`, though the owner may be running and trying.
To them that is the same as an owner whose line is down. The message is reported as not delivered, which is true.

**At midnight UTC the wait was shorter.** The key changes, and owners began to store under the new one only 30 s before. If none of those stores got through, the floodfills had never had the new key, and denied it at once.

In that seed, relays' lines had narrowed to 100 kbit/s under thirty times the traffic. An owner's last acknowledgement was for the old key, and none came for the new one. Two lookups were denied, the first of which began 27 s after that acknowledgement. Seed 930010 did the same on a draft, after 29.6 s.
In both, no floodfill had a fresh record of the address. But by reading, an acknowledgement for the old key also keeps the owner `ready` for up to 54 s after midnight, when readers no longer use that key.

**Owners now begin 60 s before,** which costs half a minute more of double renewals a day. Readers could instead have said *lapsed* for the first minute of a day, but every sender to an offline address would then repeat its lookups, in the whole network at once.

**What is left.** After a minute without a renewal, no floodfill can tell such an owner from one that has gone. And an acknowledgement for the old key still counts towards `ready` after midnight.

**Since then,** [a message waits for the next renewal](../decisions/silence-proves-nothing.md) for its whole time, however long ago the last was, and [only today's key](ready-by-tomorrows-key.md) makes an owner ready. A person who asks after a minute without a renewal is still told `not_found`.

**That minute is now ten,** since floodfills [remember a key for so long](../decisions/ten-minutes-of-doubt.md). A person is still denied after that, and after midnight UTC if the renewals stopped over a minute before it.
