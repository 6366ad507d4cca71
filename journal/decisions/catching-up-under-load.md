# Catching up while mail arrives

**The problem.** A busy host [took minutes to serve again](../bugs/mail-host-catches-up-slowly.md), and one whose disk was only 15 s old did not in 270 s. Its work was not bounded by what it had missed.

## The causes, by reading

1. **Three copyings in a row.** A host fetched what it lacked, then what had come meanwhile, and in its last round what had come during that. Senders spare the slowest host their long letters, so it lacks most of those. If mail arrives as fast as it copies, each step is as long as the one before.
2. **Both donors gave everything.** Each copier worked out what was lacking once for a page of 8,192 records.
3. **Nothing was on its way while records were checked,** and a copier checked them on one thread.

4. **A moving end.** `follow` went on for as long as any listed record was absent when it was fetched. An acknowledged letter has a tombstone, so acks alone do not do that. But floors erase tombstones, and with enough mailboxes some floor always has.

## What was built

- **What a donor takes while it serves in the host's view is not waited for.** Its receipts name the new run, so the old run cannot have been the other signer. The host is then like any serving host that has missed a write.
  Versions above 0 are still fetched, since a floor or a tombstone may have taken the place of an older record between two ranges.
- **After an absent record, the log is read to its end once more, and only once.** The floor that erased it is there, and nothing erases a floor. What is absent the second time was written after the first end.
- **The two copiers take a page from opposite ends,** and look again at what is lacking before each request.
- Four requests stay on their way while records are checked, on all cores. A request names twice as many records as the last answer had. It named up to 1,024, which is 32 kB, to get one long letter.
- A copier's pause ends as soon as a round waits for it.

| option that lost | why |
| --- | --- |
| A copier claims ids, and the other waits for them | A liar could claim a record and stall, which would keep it on one honest disk for longer |
| Stop at the end that the log had at the first comparison | The host could serve with neither a record nor the floor that erased it |
| No proof of work for a record that both donors list | The id does not cover the proof. A liar could give a bad one, and nobody could then catch up from this host |
| Leave new records out for as long as the host does not serve. This was built first | With the other donor dead, a tip that reached one host was never copied to the second. No search found that. `CatchingUpTest` now does |

## The model

In `seats.pml` the last round now copies nothing from a donor that served in the first. When that was changed it held in 9,761,217 states (searched with hash compaction), with wrong clocks in 6,286,777, and beside a liar in 304,985.

`publishingIsNotHeldUpByHostsThatHaveLostAnEarlierRemoval` needs a new host to serve within the five virtual seconds that a publication waits, and failed on a draft. A copier had begun an idle round trip just before the last round. That is how the pause came to be changed.
