# One lying host could slip any record of its group into a listing

    Status: fixed
    Test: HostedStorageTest.aHostCannotSlipAnotherMailboxsRecordsIntoAListing
    Found by: a model that gave the mailbox's search more liars (seed 7700134), and then read the code

**How it showed.** A reader's router crashed on a drop's tombstone among its facts. With the test's records, another mailbox's ack took the mailbox offline as damaged.
By reading, another mailbox's floor was taken for this one's. A missing letter then passed for acknowledged, so the ack of a later one could have covered it. A newsroom's listings were open in the same way, to a prekey of another week or a deletion in another box.

**Cause.** A record may get a higher version, of another kind, between its listing and its fetching. So `Fetch` checked a record against the selection only if it had the listed version. A liar had only to list a lower one.

**Cure.** A page has only what its selection includes. A higher version outside it still shows that the listed one is gone. The one reader that needs such a record, a label's tombstone, has that box in the selection against which it checks.

**What it costs.** Nothing.
