# A host with very many letters can take more than 45 s to come back

    Findings: new
    Status: fixed
    Test: LargeStoreTest

**How it showed.** Found by the second reader of [the cure for damaged ids](damaged-id-erases-sound-mail.md), on real processes, once. A script filled a host's database with 674,000 rows of 7 kB, 5.3 GiB, which is about the letters' share of the default quota. Files do not count.
With the file out of the page cache, on a busy machine, the host was online 28 s after its start, and had caught up after 61 s. With it in the cache, 21 s and 44 s. That breaks promise 4. Nothing is lost.

**Cause.** The first scrub and the check of the structure each read the whole database before the host goes online. The scrubber and the sweep then each checked it again, and held up all requests meanwhile.

**What was done.** Those two no longer repeat the check after a start, unless something has expired. The host then caught up 2 s after it was online: at 43 s and 27 s, on a machine that was busier still. Each figure is from one run.

**What remained.** The time still grew with the file, and the host opened before its router's loop started, so that router's mailboxes and sites waited too.

**Cure.** A host of [the store](../decisions/one-replicated-store.md) checks its disk in the background. Until that ends it answers that it is catching up, and the other two confirm and answer reads.
`itOpensBeforeItsWholeFileHasBeenRead` holds the check open, and gets that answer. A cure that served reads during the check was considered, and not built: a damaged index may hide mail, so such a host could vouch for nothing.

**Limits.** After a power cut at two hosts, nothing is confirmed until both checks have ended, and only a smaller quota shortens that. The daily check of the structure still holds up one host's requests.
See [the same for mailboxes](large-mailbox-starts-late.md).
