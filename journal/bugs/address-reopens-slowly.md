# After a cut, a busy address refuses callers for half a minute though it has time to spare

    Findings: new
    Status: fixed
    Test: GrantsTest.newcomersAreAdmittedSoonAfterItsThreadHasTimeAgain, CapacityEstimateTest, CrowdShareTest.itRisesSlowlyUnlessThereIsRoomForAll
    Found by: a model running 6,400 real routers, at 649c07d9

**How it showed.** In [the rehearsal](../measurements/rehearsal-with-hot-addresses.md), 15% of the network was cut off. Every hot address then answered `peer_full` to 17 to 31% of its messages for 30 to 70 s, while its process used half of a core or less, as a mean over 30 s.

**Cause.** That mean hid a stall. For ten seconds after the cut the machines' cores were full, with 25 to 60 threads waiting for eight on the one that was read. The three addresses that were traced confirmed 15 to 150 messages a second, of 1,900, and other addresses' traffic fell to a sixth. So they rightly closed.

The fault was in what followed. At one of them the backlog was gone 21 s after the cut, and newcomers were refused for 14 s more. The share rose from 8 to 255 by at most 30 a second, which takes 11 s, whatever time the thread had. Each later stall began that again.
And if the backlog had been read before the address opened, no service was left to clock the grants, so they grew from ten a second.

**Cure.** The address estimates its capacity, as what it serves over the thread's use. Once that covers what it served before the cut, the share goes back at once, as Eifel undoes TCP's backoff. Grants start from that capacity.
A thread that stays slow never shows it. A crowd that has doubled cancels it, and so does one return that fails within 5 s. [The protocol](../../docs/protocol/streams.md#a-full-thread) has the rule.

```sh
./hollowmere sim scenarios/starved/hot-cut.json --crypto stand-in
```

| simulated, one run each | refused with `peer_full`: before | after | 99% of those were offered by: before | after |
| --- | --- | --- | --- | --- |
| `hot-cut`: the thread stalls from 21 to 31 s | 7,373 | 3,818 | 45.9 s | 39.4 s |
| no cut, and a thread that is 80% busy, seed 2 | 10,045 | 6,168 | 46.1 s | 40.3 s |
| the same, without the change to the grants | | 6,277 | | 40.3 s |

At 2, 5 and 10 times the capacity of `hot-overload`, on seeds 851, 856 and 853, every count is the same as before, since the rule never applies.
When new conversations became six times as many for 40 s, 3,982 of 216,000 messages were refused and 118 timed out before, and 3,393 and 160 after.

In [the next rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-third), hot addresses refused 2 to 13% of their load from 6 to 16 s after the cut. Its machines were quieter too.

**What is left.** Newcomers are refused during the stall, and until the streams that waited have been served, which takes 3 to 5 s more. One that is barred reads the share only once more, so it can fail up to 5 s after the address has opened.
The stall itself comes from the builds that follow a cut, on machines that many routers share.

**What it costs.** A crowd that has grown by less than twice may be let in whole once more, until its streams have waited 2 s.
