# A floodfill's records linked an unlisted router's IP address to its destination

    Findings: new
    Status: open
    Test: FloodfillRecordsTest (two are expected to fail), scenarios/regressions/holders-among-replicas.json
    Found by: a model that saw both in floodfills' memory at 4498513b, and another that looked for the link

It is mended for holders of backups and for guards. It is open for contact cards, at a router's first start.

## The experiment

No field joins the two. Requests come from endpoints, under keys of their own, and a link carries no identity. But they begin and end together. The linker reads only `relay_records` of one honest floodfill, and knows no address.

- **A stop.** It reads the records once, 40 s after an unlisted server has died. It pairs a backup whose link is gone with a lease record that is no longer renewed.
- **A start.** It reads them before a server's first start, and 2 s after that is ready. It pairs the new link with the new blinded key.

It ran in virtual time, with 9, 14, 20 and 40 relays that promote themselves as usual, three networks of each size, and six servers in each. They had four floodfills as cards, and started and stopped one at a time.

| of 72 | before | after |
| --- | --- | --- |
| stops that some floodfill linked | 64 | 0 |
| wrong guesses at a stop | 0 | 0 |
| first starts that a floodfill linked which was no card | 67 | 0 |
| first starts that a card linked | 72 | 72 |

So whoever seized a floodfill had the IP address beside that day's blinded key, and could test any address against it. Routers that stop within the same half minute would hide among each other, but in a small network that is rare.

## Causes and cures

| who had both | cure |
| --- | --- |
| A holder. In a small network those were up to two thirds of the relays, and only the lowest third are given no records | An unlisted router takes no holder in a subnet whose floodfill may be given records |
| One of the three first holders, which were drawn before any role was known | It draws them once it knows the roles, and only if it has no guards by the next review |
| A holder whose role had changed, for as long as its idle link lived | `WITHDRAW` takes the backup back, at the next review |
| A guard whose role had changed. Only the guards of the destination's own outbound tunnels were passed over | An unlisted router shows no record or lookup to the first hop of any of its tunnels |
| Such a guard that carried nothing, but stayed a proxy for good | It is let go while two others are up |

**The first version missed two cases**, which the new judge showed in 7 of 38 seeds of `--explore --ranges`. A guard that a new network had outgrown was no longer passed over, though it still carried tunnels. And a former holder was told to forget only if its role had changed by the time that it was let go.
Six of the seven no longer fail (`HostingRangesTest`). The seventh is below.

**A third case had no fault at all,** in `BurstsTest`. Guards that had lost their role still held backups, so the rule for holders now binds guards too, and that test passes. How the record reached its relay was not traced: probably between two of the guard's tunnels. A router can have one or two holders fewer by this, and the cost below was counted before it.

The rule for holders goes by the public role. To pass over the router's own holders instead would have kept them all. But a floodfill that knows an address would then see that it never gets that record, and so that it holds that router's backup, without waiting for a restart.

The simulator's judge now looks for a backup beside its router's record (`paired`, in [the history](../../docs/history.md)). It excuses a pair for 60 s after a router has come or gone.

**Cost: promise 4 is no longer certain in one case.** Among 14 relays that are all floodfills, a server has 4.7 holders where it had 7.3; among 9, 3.0 and 3.9; among 20, 8.7 and 10.6; among 40, ten as before.
If it loses its disk while its cards and all those holders are dead, [it does not come back](empty-disk-and-dead-holders.md). That took the death of two thirds, and can now happen with half. And [fewer relays see each restart](few-see-every-restart.md).

## What is left

- **After the roles have moved**, a former holder has both for up to a minute, and has an idle link for a minute or two more.
- **If its link has failed meanwhile**, as in a partition, the backup cannot be taken back, and it has both for five minutes: `norOneThatWasCutOffMeanwhile`, and `./hollowmere sim --explore --ranges --seed 2021 --out out/cut`. That link ended at the partition and not with the record, so the linker above would not pair them. The judge does not excuse it.
- **A card that is a replica** has the link when the first record comes, and keeps it for up to ten minutes. That is at a start without guards: the first, or one with an empty disk. `router --client` keeps its cards for that whole run.
  It also asks a card for a record if no other replica gives one. Cards that are no floodfills avoid all of this.

None of this helps against a hostile card or holder that knows the address, which can [look it up and match the time](few-see-every-restart.md) without being a floodfill.

| cure for cards, none of them built | why not yet |
| --- | --- |
| Give the cards no record for ten minutes | Every floodfill may be a card. Where half of the replicas are, a quarter of first lookups would miss twice |
| The same, but dial only three low cards, as a source does | The best candidate. It changes the first step of promise 4, whose sum has 0.2 s to spare |
| Close the links to the cards before the first publication | One look at the records then shows nothing, but two still do. Calls that are open through them must be moved |
