# A host that had salvaged a file's item never stored its chunks, and fetched them for ever

    Findings: new
    Status: fixed
    Test: DamagedHostTest

**How it showed.** Found by a tester of operators' tasks, on real processes. A host's folder was copied file by file while tips arrived, and later restored.
The host salvaged its database, and then never caught up. It received over 300 MiB in 150 s for a file of 5 MB, and logged nothing. One zeroed page of `items` did the same.

**Cause.** A body that has lost its row is salvaged as having paid nothing. Chunks from another host had to have paid the base price, so each was refused, and
the replicator asked for it again at once.

**Fix.** A chunk from another host has no price. The rule protected nothing, since no item is stored without the base price. The only refusal left is for lack of room,
and the replicator pauses for that. `aFileThatWasLostWithItsRowIsCopiedAgain` failed before.

**Cost.** None.

**Rerun.** On real processes, the torn file and the zeroed page each catch up with 5 MiB received. So do four slow copies of a running host, and a new host that is seeded from one.

**Attacked.** By reading, nobody can fill a host more cheaply than before. Only the replicator's own calls are free of the price, a chunk must match the manifest of an item that is stored, and every item pays the base price to be stored.
A stranger's chunks pay as before. The torn file and the zeroed page were run again on real processes, and caught up.
