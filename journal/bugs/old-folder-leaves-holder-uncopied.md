# An old copy of the operator's folder replaced a host without copying from it

    Findings: new
    Status: fixed
    Test: GroupTest.aHolderThatAnOldFolderReplacesUnawaresIsCopiedFromEvenAfterRestarts
    Found by: a model reading the operator's commands, after bac96f4a

**How it showed.** A key from an old folder was started with no `status` or `publish` first. What only the seat's holder had, such as a file's chunks or a record with one receipt, stayed on its disk.

**Cause.** Hosts copied only from the formers that a seating names, and an old folder cannot name a host that it has never heard of.

**Fix.** A host that sees such a seating arrive writes the holder's into its `view` file, and copies from it until the seat is next replaced.

| option that lost | why |
| --- | --- |
| Copy from every displaced holder | A seized host would be copied from, if its successor was replaced before the hosts heard of that one |
| Refuse the seating | Views could no longer merge in any order |

**What it costs.** A call a minute to a host that may be gone, as for any former.

**Limits.** The holder is not told when it is drained, so it goes on saying that its disk is to be kept. It is not recognised if the old folder has given out more numbers than the other, and has also missed two replacements of this seat or a seizure.
