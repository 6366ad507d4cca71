# Many drops at three hosts

**The target:** 100,000 drops, a few far busier than the rest, with 1,000 polls and 2,000 letters a second. **It has not been shown.** The best real run carried a quarter of that. Two later changes raised the store's own limit by 60%, to seven eighths of the target, and have had no real run at this size.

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

## What limits it next

Only the first two rest on measurements.

- The disk's lock is held two thirds of the time: a quarter of that to insert, a quarter to commit, and a fifth for queries. Reads share it. `Suite.crypto()` builds a new object for each hash, which is 6%.
- At 45% for a quarter of the load, the router's thread may be next, though much of that time is spent on waking.
- Strangers' responses share 2 MiB until they are acknowledged. With round trips of 0.7 s that is about 1,000 fetched letters a second, or nine devices that each fetch 100 at once. Beyond it streams are ended, and their callers ask again.
- A stranger's letter costs each host a millisecond or two for its proof of work.
- A start reads the whole database, and catching up hashes every id. Both grow with the records, and not with the boxes.

Ending a stream for that budget used to visit every caller. It now visits only those with a response outstanding.
