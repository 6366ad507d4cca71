# A mailbox's index is a B+ tree with sealed pages

**The problem.** A run keeps rows for every stored key, which can be millions. They were in a temporary SQLite database, which [leaked them to /var/tmp](../bugs/mailbox-index-reaches-var-tmp.md), and [failed for good when that disk was full](../bugs/full-disk-locks-mail-in.md).

| option | verdict |
| --- | --- |
| Move SQLite's file to the data directory | It was the first guess. But a hosted mailbox would leave keys' digests on a disk that has none today. And a file that b664abbb had filled, with `/var/tmp` on another disk, could no longer be read at all |
| Keep it in memory | No bound: a quota of 2 GiB allows 33 million keys |
| Encrypt each row | Scans need their order |
| An encrypting SQLite, or H2's MVStore | A second native library, or a store that only appends. Neither can go on in another place when one is full |
| **Leaves of 8 KiB, sealed under a key of the run's** | Chosen. The rows need no durability, transactions or queries, so the tree is 250 lines. A sealed page can go anywhere, which is also what a full disk needs |

The other four were weighed, and not built.

The inner nodes are one map on the heap, at about 150 bytes a leaf. The room that a file holds is an estimate from its records, for pages that are half full. It is counted as the file is checked at each start, so no format changed.
