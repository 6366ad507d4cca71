# One contact card chose a newcomer's floodfills

    Findings: V3, F8
    Status: fixed
    Test: SourceAddressTest, SecondOpinionTest, OldDiskTest, InventedRelaysTest, ShortBootstrapListTest

## How it showed

A source's only card named two honest floodfills, and itself under a key and port for this asker. It then got the source's lookup under that mark, 20 times of 20 (V3).
One card of four that answered with 1,000 invented floodfills for each of its slices delayed a start to 90 s (F8).

## The cause

`InitialSync` took each eighth of the table from one peer, unchecked. Gossip could not repair a table of three, since it needed all of three subnets to agree, and the liar was always one.

## The fix

It follows from [the rule](../../docs/protocol/netdb.md#joining) that nothing rests on the word of one subnet. `TableVotes` takes an entry when two subnets name it, and asks a third where two differ.
An intersection of two answers would not do: a liar could then choose the table by leaving floodfills out. No hop is drawn before the vote ends, and `status` says `second_opinion` meanwhile.
That replaces the rule that two floodfills must have answered. F8 needs no rule of its own, since invented floodfills never enter the table.

A new network has no second subnet, so a small table is still taken from one peer, for registration and promotion only. The vote goes on, and drops what it does not confirm.
In a table of three subnets one verifier no longer has a veto. `tip` and `desk` refuse a list with under three subnets, since a lone card can still lead a router to accomplices in other subnets.

## The cost

A start fetches the table twice: about 650 KB instead of 325 among 2,160 floodfills (arithmetic). Asking the second peer with the first one's digests would save that,
but a digest has 16 bits, and a liar can make its mark fit. A router with one live introducer needs another round trip or two.

## Tests that changed

`InventedRelaysTest.norDoFloodfillsThatOneBootstrapPeerInvents` waited for invented floodfills to enter the table, which no longer happens. One test now requires that they never do, and another keeps the old assertion with two liars.
The invitation in `LocalSiteTest` has three routers instead of one.

## What was run

The review's tests failed before and pass now. `sim --explore`, 200 seeds from 77000000: none failed. The attacks were not run on real processes.

**Attacked.** One card still marked 12 starts of 20, [by a late answer](late-marks.md), and could [hide a bucket](chosen-digests.md). Both are mended. Two honest cards that one machine has told of a floodfill
still counted as two votes, which is [mended](marked-floodfill.md). By reading, a provisional table cannot set the clock, and a malformed forwarded call closes no link.
