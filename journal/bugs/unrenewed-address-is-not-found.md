# An address whose renewals are lost in an overload is called offline, and sooner at midnight

    Findings: new
    Status: open
    Test: FalseDenialTest.norIfThatMinuteSpansMidnight, which is expected to fail
    Found by: `sim --explore --unlisted --seed 950071` at 363b3795

A record is fresh for 24 s. Floodfills keep it for 60 s, and meanwhile say *lapsed*, so that a sender waits for an owner that is only late. After that they say `not_found`, though the owner may be running and trying.
To them that is the same as an owner whose line is down. The message is reported as not delivered, which is true.

**At midnight UTC the wait is shorter.** The key changes, and owners begin to store under the new one only 30 s before. If none of those stores gets through, the floodfills have never had the new key, and deny it at once.

In that seed, relays' lines had narrowed to 100 kbit/s under thirty times the traffic. An owner's last acknowledgement was for the old key, and none came for the new one. Two lookups were denied, the first of which began 27 s after that acknowledgement. Seed 930010 did the same on a draft, after 29.6 s.
In both, no floodfill had a fresh record of the address. But by reading, an acknowledgement for the old key also keeps the owner `ready` for up to 54 s after midnight, when readers no longer use that key.

| option | why not yet |
| --- | --- |
| Readers say *lapsed* for the first minute of a day | It is one line. But every sender to an offline address would then repeat its lookups in that minute, in the whole network at once, and that was not measured |
| Owners begin 60 s before midnight, and count only acknowledgements for the key that readers use | It is the likelier cure, for half a minute more of double renewals a day. It was not tried |
