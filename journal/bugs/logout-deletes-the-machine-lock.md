# After a logout, a relay could start beside a hidden router

    Status: fixed
    Test: SharedMachineIT.norAfterALogout
    Found by: a model reading b664abbb; the test shows it on real processes

**How it showed.** With its file in `/dev/shm` deleted, a hidden router held a lock that no other could find, and a relay started with no warning.

**Cause.** logind deletes an ordinary user's files there at their last logout, and the unit's `RemoveIPC` does so too.

**Fix.** A router locks its range in a file of its own under `/proc`, and finds others' in `/proc/locks`. No file is shared, so none can be deleted, squatted or left behind.

Making the file again when it vanishes would leave a gap. An abstract socket, or a lock on a device, would let another user keep a relay from starting.

**Cost.** Routers in different PID namespaces do not see each other, even if they share `/dev/shm`. Without `/proc/locks`, a router warns that it cannot tell.
