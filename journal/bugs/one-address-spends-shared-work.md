# One address could take a router's thread, its cookies or a floodfill's requests

    Findings: new
    Status: fixed
    Test: SyncFloodTest, AttackTest, RequestFloodTest, FairTokenBucketTest

**How it showed.** Found by a tester in [the third attempt at floods](../reviews/floods-third-attempt.md), on real processes. An honest neighbour dialled the router 100 times, and asked for the time. Without a flood all were answered, with a median of 4 ms.

| flood from one address | cause | effect |
| --- | --- | --- |
| 30,000 forged router infos a second, 35 Mbit/s | Each signature was checked, with no limit. A sync was charged only once it had been read | The median was 3.6 s. With all eight relays flooded, on five cores that they shared, none of 60 messages was delivered |
| One junk initiation, 40,000 times a second, 37 Mbit/s | Subnets had shares only once they had a cookie, and cookies went to whoever asked first | 53 dials failed, and 19 in a second run |
| 48,000 empty posts a second, about 8 Mbit/s | A floodfill's 3,000 requests a second went to whoever asked first | The flood took over 99% of them. On loopback all honest lookups still succeeded. In virtual time, stores are refused |

**Fix.** `FairTokenBucket` keeps half of its burst as a reserve, of which each asker has a sixteenth. Cookies and a floodfill's requests are shared in that way by subnet.
Checks of new router infos are limited to 500 a second, and shared by position, so that a stranger cannot keep the rest of his subnet from registering.
Links that are not proven have shares of their own at a floodfill, since their addresses may be forged.

**Cost.** One subnet's burst is a little over half of what it was. A router info that cannot be checked now is ignored until it is sent again.

**Rerun.** Under the first two floods all 100 dials were answered, with medians of 7 and 10 ms. With all eight relays flooded, 60 of 60 messages were delivered. The third was not run again. The test of each flood fails without its cure.

**What is left.** Sixteen subnets, or forged sources, can still empty a reserve. [A flood through an endpoint](flood-spends-endpoints-share.md) has its own file.

**Wrong guesses.** The tests of cookies and of requests at first passed without their cures. Tokens come each millisecond, and the honest packet was always the first of its millisecond.

**Attacked.** On real processes, forged router infos from one address cost another subnet no check, but [those from 32 sites of one subnet did](one-subnet-spends-all-checks.md). Checks are now shared by subnet first.
Cookies and a floodfill's requests were only read. A bucket remembers at most 256 askers, and a forgotten one gets a full share, so a crowd of subnets is served as it was before.
Routers behind one address still have the whole rate while nobody else wants it. The exception is a line of under 120 kbit/s, whose burst of cookies is all reserve. No large network was restarted on real processes.
