# A full host that had restarted kept expired mail, and so never caught up

    Findings: new
    Status: fixed
    Test: FullHostTest
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** One of two hosts missed a renewal for lack of room, and restarted. A fetched file of 6 MB then expired, and stayed. No tip was confirmed again.

**Cause.** Only a serving host erased what had expired, since until then its policy may lack a removal or a letter. It could not serve without room.

**Fix.** A host that is catching up, and has no room, erases what its policy does not keep. A letter or file must also be gone from the donor, so neither an old roster nor one liar can end its grace.

**Limits.** If both of two hosts are full and have restarted, neither knows which files are gone. A person must then free some of a disk.

**What it costs.** One sweep a minute while that lasts.
