# Programs that could no longer talk to each other had the same version

    Findings: new
    Status: fixed
    Test: FalseHostTest

**How it showed.** By reading. [Receipts](loss-between-receipts.md) and [listings](source-not-warned-of-lost-reply.md) had gained fields, and their version was still 2. Between a program of 550eb3a8 and a newer one, the directory was read and a tip was stored, but its receipt was
unreadable, so each new try could store another. Whoever fetched was told that someone may be posing as the newsroom.

**Fix.** Requests and responses have version 3, apart from stored formats. A new program says that the hosts run another version. An old one has no such sentence, so a new host tells it, in version 2, that this is not allowed.

**Cost.** While one of two hosts has been updated and the other has not, nobody can read through the new one. The update restarts both before either has caught up, so desks are warned once that mail may have been lost.

**Rerun.** On real processes, hosts, a desk and two tips with files were made by 550eb3a8. New programs against those hosts, and old ones against the updated hosts, sent nothing and said so. With everything updated, the desk read both tips, and the source the reply with its file.
A tip from before the update has no checkpoint, so its source is not warned of a loss.
