# A partition that hides nearly all of the lower half still stops a desk for ten minutes

    Findings: K15
    Status: open
    Test: SafeRouteTest, HalvedNetworkTest

If a partition of a small network leaves a source or a desk only one working relay in the lower half of positions, it dials one in the upper half. After the cut has healed it says that there is no safe way, for ten minutes or a little more.
It loses no mail, and the refusal ends by itself. That breaks [T17](../../verify/promises/promises-newsroom.md).

**How it showed.** Found by the author of [the cure for partitions](partition-stops-a-desk.md), on attacking it, in virtual time. With a random half of the relays hidden for 90 s, every desk was refused afterwards in 4 of 15 cuts among 8 relays, none of 20 among 12, and 1 of 20 among 14.
Those were exactly the cuts that left one low relay. By arithmetic, under two are left by 24% of all halves of 8 relays, 4% of 12, 1.5% of 14, and 0.05% of 20.

Among 20 relays, two of 120 desks were refused a minute after the heal for a guard just below the usual midpoint. The lists probably still lacked a high relay, which would end by itself within minutes. That was not followed up.

**Cause.** A router needs two proxies, since a lone one could choose who seems alive and whose clocks count. So it must take one from the upper half, as a stand-in or as a guard. That relay has then seen its address, and may be a far end of the host once the others are back.

**Why it stays.** The desk cannot tell a partition from the death of those relays, and must work while half of the network is up. To wait before it dials would fail every command for as long in that case, and would still not cover a longer partition.
To forget the witness would [let it see the call](earlier-visit-dates-a-call.md). Neither was built.

**Test.** `evenIfThatHidAllButOneOfTheLowerHalf` hides the lowest five of twelve relays for 45 s, and starts eight desks again two minutes later.

**On real processes.** At ccc01354, `load3` with seed 52202 broke T17: a desk's last listing, a new process that began after the faults had ended, said that there is no safe way. It is filed here by that sentence alone, and [may have another cause](founding-finds-no-safe-way.md).

**A second cause, which is the one in `crowd`.** The harness's cut is not random: it always parts the odd relays from the even ones, at fixed addresses. One side keeps ranks 2, 5, 8, 9, 11, 12 and 13 of the fourteen, so two in the lower half, which should be enough.
But while a desk finds out who is hidden, its builds fail at hidden hops, and each counts against the guard. At six failures a guard no longer counts as one of the two (`GuardSet.MAX_FAILURES_OF_FEWEST`), and rank 8 is drawn.
`HalvedNetworkTest` makes that cut for 20 s in virtual time. Six of twelve desks were refused two minutes later, and there were six such draws. At each, one guard had 8 to 14.5 failures, and the other 2 at most. So the 1.5% above is too low.

**The second cause is mostly mended.** A source or a desk takes back a guard's failures of the last 30 s on paths through another of its guards that is down. Only its own link shows that, so the guard that gains has no say.
In that cut, on six seeds in virtual time, 42 of 72 desks were refused before, and 3 of 72 after. Those three were not traced. Failures at hidden hops that are not the desk's guards still count. `andSoDoAll` shows what is left. It was not run on real processes.

The cost: of two hostile guards, one can go down to excuse the other's failures on paths through it.

| other cure | why not |
| --- | --- |
| Draw the third only when *both* fail | The one that fails more is skipped, so hostile middle hops could leave a desk with a single guard |
| Excuse a hop that two guards report dead | Two hostile guards could then fail every honest path for nothing |
| Refuse only the leases that a witness is on | The witness may be the host's outbound endpoint, which the desk cannot see |

**Referrals do not help.** [A short list's cards now name substitutes](mail-hosts-finds-no-safe-way.md), but that cures a wrong guess about the roles. Here the roles are known, and there is no second low relay to name.

**For a second reader: the first cause, with no low relay left.**

1. Until the cut heals, the desk gets the same packets as if the hidden relays had died, so it acts alike.
2. If they have died, it must call within 45 s, through a first hop that is left. All of those are in the upper half.
3. After the heal that relay may be the host's endpoint, which the desk can neither see nor choose. It has seen the desk's address.
4. So the desk waits until that sight is old, or lets one relay see both.

With one low relay left, step 2 rests on the need for two proxies, which is a choice. So does the third guard of the second cause: without it, two hostile guards could keep a source to themselves for its whole visit. Neither was changed.

A second model agrees for no low relay left. It stays open for the two choices.
