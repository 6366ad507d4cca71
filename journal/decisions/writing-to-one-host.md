# Writing to one host

**The problem.** On [the store](one-replicated-store.md), a source could not send three or four times as often as at `179b17f6`, in the same simulated stories. A newsroom of two hosts, the old default, stopped while either was down.

## Where the stories failed

Seeds 1 to 400 of `lab newsroom`, without those that have a hostile host. Each tip and check that began between the set-up and the end of the faults is counted by what its person was told, if anything.
The stories have up to three faults at once, so the shares are not those of real use. Nearly all the new failures had one cause: a client read no directory unless two hosts with used disks matched.

| the source was told | three hosts | two hosts |
| --- | --- | --- |
| Only one server can be reached | 2.4% | 18.2% |
| The servers that answer have restarted, or have new disks | 11.6% | 13.5% |

The hosts would have taken most of those tips. That rule is needed to *conclude* something, and a provisional tip concludes nothing: its source is told that the list could not be checked, and on how many disks the tip is.

## The decision

Each act needs only what its own risk needs. [The protocol](../../docs/protocol/newsroom.md) has the table.

- **A tip** needs a signed roster from any host. Unless two match and one of them serves, it needs the source's consent too.
- **A desk fetches tips** from one host, if that one serves. An honest one has every confirmed deletion.
- **A reply is neither sealed nor shown on one host's word**, and nor is an erasure heeded. With a stolen key, a liar could otherwise write to a source as a journalist who has left. `179b17f6` allowed that, with a warning.
- Once any host has answered, the others get ten seconds, and not a minute.

| option that lost | why |
| --- | --- |
| No consent if the one host serves, as at `179b17f6` | Any liar says that it serves. If it can also silence the others, it brings back a journalist for every source who does not read the warning |
| Consent only if the one host serves. This was built first | It left 8.6% of tips unsent with two hosts, for nothing: a host that admits a restart is the safer one, since it holds the tip back until it has checked |
| Hosts with empty disks open by themselves | They would say that nothing is stored. A provisional tip needs no such claim |
| Confirming on two disks while a host is down and another has restarted | `OPEN_WRITES` in the model loses the tip |

## What it gains

| | three hosts (151 stories): `179b17f6` | the store at first | now | two hosts (167): `179b17f6` | at first | now |
| --- | --- | --- | --- | --- | --- | --- |
| tips | 805 | 807 | 807 | 895 | 901 | 904 |
| confirmed | 86% | 76% | 77% | 62% | 61% | 60% |
| sent, not confirmed | 7% | 5% | 8% | 26% | 3% | 10% |
| asked for consent, and waited | 2% | 1% | 10% | 3% | 0% | 22% |
| **could not be sent** | **5%** | **17%** | **5%** | **9%** | **37%** | **8%** |
| checks | 1,372 | 1,365 | 1,384 | 1,541 | 1,459 | 1,544 |
| whole | 58% | 56% | 55% | 61% | 64% | 60% |
| "there may be more" | 31% | 27% | 32% | 23% | 3% | 22% |
| **failed** | **11%** | **17%** | **13%** | **15%** | **33%** | **18%** |
| took 55 s or more | 3% | 6% | 4% | 3% | 20% | 3% |

Seven to nine points of each "failed" are full desks and dismissed journalists.

**What is not won back.** Most of these stories' tips are by sources who never consent, though they send after a mere warning. Counting those who waited, 15% and 30% of tips are not sent, against 7% and 12% at `179b17f6`.
Some of those would have failed later, had they consented. Fewer tips are confirmed with three hosts, and replies stop while one of two is down. Those are the price of telling nobody more than is known.

**What it costs.** A hostile host that answers alone can have a consenting source seal a tip to a journalist who has left, and can show a desk a deleted tip that it has kept. Both were so at `179b17f6`.

## What the search then found

Seeds 209 and 309 drew other histories, and showed an older fault. One of two hosts hid the hirings and refused to store them, so they were left out, and a source was told that no journalist is ready. They are now told that the hosts are failing.

At first a source read nothing from one host, and so numbered their next tip from zero, which puts it first on a desk. They now read their own tips from one that serves.
Seed 84 then showed three tips counted as six: a fetch that had fewer than two hosts read again, and a host that had just returned listed the same items. A fetch now passes each on once.

## Taken back for tips

A tip is [no longer sealed on one host's word](../bugs/tip-sealed-on-one-hosts-word.md). The rest stands.
