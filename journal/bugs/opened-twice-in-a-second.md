# An address that was opened twice within a second was unreachable for a minute

    Findings: new
    Status: fixed
    Test: ReopenedAddressTest, LeaseRecordStoreTest

**How it showed.** Found by a tester of the router's promises, on real processes, with no fault. An application opened a name, closed, and opened it again. The second `open` succeeded, but in 14 of 18 tries the first message to it
timed out after 52 s. At about 60 s `send` and `lookup` said `not_found`.

**Cause.** A first version is the present second plus 7 s, so both incarnations had the same one. Floodfills kept the first record, and answered *stored* to the second. Its renewals did not fit the ciphertext that they held,
and were dropped as forgeries with no reply. So the owner never sent its record again until they had forgotten the first.

**Fix.**

- A router remembers the last version of each address that it closed in the last minute, and a new incarnation starts above it. That also covers a store of the old one that is still on its way.
- A floodfill answers *superseded* to another ciphertext of the version that it holds, and [shows its record](versions-ahead-of-the-clock.md). The owner outranks that at once. This covers a restart of the router, and a move to another.
- A renewal that does not fit the held record is answered like one for no record, so that the owner sends its own.

**Rejected.** Random low bits in a first version. The later incarnation would be the lower half of the time, and the bits would link one day's blinded key to the next.

**Cost.** Up to 256 closed addresses stay in the router's memory. A forged renewal now gets a short reply, as one for an unknown key always did.

**Rerun.** The tester's case, on real processes: 0 of 18, and 0 of 18 with 20 ms on each link. Each first message was delivered, and no lookup was denied.

**Attacked.** Another tester ran that case again: 0 of 18. `twin` on seed 9502 broke no rule, and both routers reported the duplicate. By reading, they found no way for one incarnation to make two ciphertexts of a version, except when the clocks
go back over midnight, and it then outranks itself. A move between two routers within a second was not run on real processes.
