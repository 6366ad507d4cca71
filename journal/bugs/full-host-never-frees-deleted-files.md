# One host that was full or down kept a deleted thread's files on all three

    Findings: new
    Status: fixed
    Test: DeletionTest, WriterTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** A desk said "A host is 100% full. Delete what you have dealt with". Deleting a thread then freed its files nowhere, and said "Not every host has answered", though all had.

**Cause.** Files were deleted only once every host had their notice. That is a tombstone of something that is not held, which a full disk refused.

**Fix.** The notice and the reading that follows it need only the same two serving hosts, since any two that confirm a new tip include one of them.
A full disk takes tombstones down to the last eighth of its reserve, which a group of two needs. The sentence is now "Not every host has confirmed it".

**What it costs.** A second tip that links to the same files, and is only on the third host or on a liar, can lose them. Its desk says so. While a host is down, a desk with such a deletion reads the logs twice at each check.
