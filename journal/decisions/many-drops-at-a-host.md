# Many drops at three hosts

**The target:** 100,000 drops, a few far busier than the rest, with 1,000 polls and 2,000 letters a second. **It is missed.** Real hosts carry a quarter of that with 100,000 drops, and half with 10,000 on fast routers. [The limit](#the-limit-is-the-pages-that-a-commit-writes) is one SQLite file that overwrites what it deletes.

## How it is measured

    ./hollowmere testnet up --routers 20 --mail-hosts --dir net
    HOLLOWMERE_JAVA_OPTS="-Xmx8g -da:org.hollowmere..." ./hollowmere lab busy drops net --rates 500,1000,2000 --seconds 10 --restart

Letters have 200 bytes and a pass, and go to drops by Zipf's law. What a poll finds is acknowledged. Each poll is checked against the receipts. There are no added delays, and 1,024 callers on 16 routers stand in for all senders and owners. So first contacts, proofs of work and watches are not in the figures.

## Real processes

On one quiet machine of 32 cores, the two versions in turn, three runs each. Each run was cut off after 125 s, which is why later rates are missing.

| | before | after changes 1 and 2 |
| --- | --- | --- |
| Opening 100,000 drops | 97, 100, 91 s | 73, 79, 76 s |
| 500 letters and 250 polls a second: a letter's p99 | 3,543 ms, cut off, 3,997 ms | 118, 1,338, 387 ms |
| Twice that: letters for which no caller was free within 5 s | cut off | 34, 48, 44% |
| The target | cut off | 74%, in one run |

No answer was wrong, and no request that was made failed. A host took 1.6 cores and under 240 MiB, and its router's thread was 37 to 48% busy. Before the changes, on four cores, a killed host with 20,000 drops served again after 5 s.

## What each change gains

One host's store and `StreamServer`, with no router, on three cores: 10,000 drops, and 1,024 streams that each keep one request waiting, two letters to a poll. One run each, by a scratch program that was not kept. The target is 3,000.

| change | requests a second |
| --- | --- |
| Before | 650 |
| 1. Statements stay prepared, and free space is asked for without reading the table of mounts | 617 |
| 2. Up to 256 writes share a commit, and only their leader takes the lock. It was 16 | 1,615 |
| 3. Reads that wait for the disk take no worker either, and SQLite's cache holds a whole commit. Only queries stay prepared | 2,150 |
| 4. Boxes are found in a tree | 2,669 |

- **A wrong guess:** that compiling statements mattered. It gained nothing while small commits were the limit, and was not measured alone afterwards.
- **Change 3** came from the real runs. Requests are taken in order, so once 16 reads waited for a commit, only the writes between them could join the next.
- **Change 4** came from sampling whoever held the lock. Every drop's box begins with the same eight bytes, which are [all that an id's hash code uses](../bugs/ids-collide-in-hash-tables.md). The cache of boxes' sizes, and the watches, were each one long list.

## What seemed to limit it next

Only the first two rest on measurements.

- The disk's lock is held two thirds of the time: a quarter of that to insert, a quarter to commit, and a fifth for queries. Reads share it. `Suite.crypto()` builds a new object for each hash, which is 6%.
- At 45% for a quarter of the load, the router's thread may be next, though much of that time is spent on waking.
- Strangers' responses share 2 MiB until they are acknowledged. With round trips of 0.7 s that is about 1,000 fetched letters a second, or nine devices that each fetch 100 at once. Beyond it streams are ended, and their callers ask again.
- A stranger's letter costs each host a millisecond or two for its proof of work.
- A start reads the whole database, and catching up hashes every id. Both grow with the records, and not with the boxes.

Ending a stream for that budget used to visit every caller. It now visits only those with a response outstanding.

## The limit is the pages that a commit writes

**The 2,669 above flattered the store,** if that program left out acknowledgements, as its description suggests. Each letter is also erased, which costs as much as storing it.

**Where it waits.** In nearly every thread dump of an overloaded real host, its workers waited for the disk's lock, while the router's thread was half idle. So the router was a wrong guess, and on loopback so was the budget for responses.

Real, on 32 cores, the two versions in turn, with `--drops 10000 --rates 500,1000,2000 --seconds 8`. Each row is one pair of runs. The three hosts share a disk. No answer was wrong.

| routers, callers | half the target: a letter's p99, ms | the target: letters for which no caller was free in 5 s |
| --- | --- | --- |
| usual, 1,024 | 3,885, then 2,621 | 47%, then 41% |
| `--fast`, 1,024 | 855, then 145 | 26%, then 23% |
| `--fast`, 2,048 | 3,167, then 664 | 26%, then 14% |

"Then" has changes 5 to 8, and also prepared inserts and the join that lost. **The last code, with change 9 and without 7, has had no real run under this load.** The old version's last run lost some time to the hypervisor.

| change | what is known of it alone |
| --- | --- |
| 5. A request's queries share one transaction | A lone query locks the file and looks for a hot journal. Copiers make one for each line of both peers' logs |
| 6. A transaction remembers its last eight rows | A letter takes four queries, and not eight |
| 7. A reading of the clock lasts 100 ms (**taken back**) | Up to 10 of the 16 workers were waiting for the router's thread, and now none |
| 8. The cipher's functions are looked up once | 1% of the lock's time |
| 9. Parameters are cast | An empty lookup of a floor takes 2.6 µs, and not 9.2, and of a box's ids 1.9, and not 7.4 |

**Change 7** was unsafe, as a second reader found. A pause of the whole machine stops both clocks, so the reading stayed fresh while the router doubted the time, and a deadline could be judged by it. It did not shorten the lock's work, which is the limit. It is "Let a reading of the network's time serve a host for 100 ms".

**Change 9** is the surprise. With partial indexes, SQLite compiles a statement anew whenever a bare parameter is bound, unless the lookup is by a unique key. So change 1 had hardly been in effect.

One host with no router, on four cores, with 100,000 drops of which 8,000 are in use, and with every polled letter acknowledged. A scratch program, one run each, for three spans of 5 s, in which the share of erasures is still growing. The target is 3,000.

| | letters and polls a second |
| --- | --- |
| before | 2,189; 1,674; 1,439 |
| changes 5 to 8, prepared inserts, and a row by one join | 2,142; 1,824; 1,751 |
| about the same, with 1,024 writes to a commit (**lost**) | 2,257; 1,934; 1,526 |
| changes 5 to 9, and prepared inserts | 2,489; 2,140; 1,975 |

- The join took 23 µs, where two lookups take 5. It is "Find a row with one query, and once in each admission".
- Prepared inserts and deletions were worth 2 or 3% by the profile. They were taken back, since two fixtures inject faults as a change is compiled. They are "Keep inserts and deletions prepared too".

**The roofline.** Signatures need about 0.6 of a core at the target, outside the lock. The letters are 4.4 MB a second, and this disk syncs 400 in sequence, or once a millisecond.
But a letter lands in four indexes at random, and its erasure moves it in three. A request thus changes about four pages, and each is written three times: to the journal, to the file, and as zeros over the journal. That was 90 MB a second at 1,850 requests.

| the lock's time, at about 2,100 requests a second | |
| --- | --- |
| The commit, with its syncs | 27% |
| Checking and scrubbing its pages, and overwriting the journal | 17% |
| Inserting and deleting | 14% |
| Free, mostly between two threads | 11% |
| Queries, the policy, and all else | 31% |

At 3,000 the first three alone would take over four fifths of every second. So tuning queries cannot reach the target.

**What could.** Dividing a host's boxes among several files, each with its own lock and journal, or fewer indexes. Either is a new format on the disk, and the first also needs one log and one quota across the files. Until then, a second group of hosts doubles the capacity.
On real lines the strangers' 2 MiB of responses would be the next limit: by arithmetic, the target holds 6 MB for a round trip of 0.8 s.

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
