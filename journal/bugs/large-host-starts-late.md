# A host with very many letters can take more than 45 s to come back

    Findings: new
    Status: open
    Test: LargeStoreTest

**How it showed.** Found by the second reader of [the cure for damaged ids](damaged-id-erases-sound-mail.md), on real processes, once. A script filled a host's database with 674,000 rows of 7 kB, 5.3 GiB, which is about the letters' share of the default quota. Files do not count.
With the file out of the page cache, on a busy machine, the host was online 28 s after its start, and had caught up after 61 s. With it in the cache, 21 s and 44 s. That breaks promise 4. Nothing is lost.

**Cause.** The first scrub and the check of the structure each read the whole database before the host goes online. The scrubber and the sweep then each checked it again, and held up all requests meanwhile.

**What was done.** Those two no longer repeat the check after a start, unless something has expired. The host then caught up 2 s after it was online: at 43 s and 27 s, on a machine that was busier still. Each figure is from one run.

**What remains.** The time still grows with the file, so a slower disk misses 45 s, and so may a start at which something has expired. The two daily checks hold up requests too, by these figures for over 10 s each.
A lower `--newsroom-quota-mib` bounds it, and the other hosts answer meanwhile. By reading, the host opens before its router's loop starts, so that router's mailboxes and sites wait too. `itOpensBeforeItsWholeFileHasBeenRead` is expected to fail.

**A cure that has not been built.** The host could serve reads, which verify themselves, during a check on a second connection, and refuse writes until that ends. It could vouch for nothing until then, as a damaged index may hide mail. Nor could it list its log, since a desk's cursor would pass a hidden row. So it would pass the test, and neither take a tip nor show one.
See [the same for mailboxes](large-mailbox-starts-late.md).
