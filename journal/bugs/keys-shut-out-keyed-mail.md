# One sender's keys could shut out everybody's keyed messages for eight days

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** What remained of [a bug](keys-fill-the-mailbox.md) that a tester of the core found on real processes. A sender who knew a mailbox's address could use up its quota for keys: 33 million by default, or about five hours of sending at the rate seen on one machine. For up to 8 days, every message with a new `key` then failed with `peer_full`.

**Cause.** A key must be remembered for 7 days, and the disk is finite. The room of all those days went to whoever came first.

**Fix.** Beyond the quota there is a `KeyReserve`: a token bucket that grants a quarter as many keys again in each 8 days, so the room of later days cannot be taken early.
A sender gets a token only while more are left than it has lately taken, so one address always leaves about half. Those counts are in memory, and the file shows no more than it did.
`oneSendersKeysLeaveRoomForAnothers`, `alsoWhileThatSenderGoesOnAndTheKeysStayBounded` and `aFloodFromManyAddressesDoesNotUseUpTheRoomOfLaterDays` each failed before.
[A flood from many addresses](key-flood-from-many-addresses.md) still has keys refused while it lasts.

**Options that lost.** A share of the quota for each sender: the file would show which keys have one sender, and enough addresses would take it all for eight days.
Keeping half of the quota back, and releasing it hour by hour: 45 s of sending would take each hour's share, and an honest burst would have half the room.

**Cost.** Keys may take a quarter more of the disk, and 256 KiB. After a flood, all senders share 12 new keys a second by default, until its keys expire. The memory holds up to 8,192 senders' addresses.
After a restart with the quota used up, the bucket counts as empty at the time of the newest key, which takes one pass over the keys to find. The next key then comes 82 ms after that one by default, and 169 s with a quota of 1 MiB.

**Rerun.** On real processes, with `--mail-quota-mib 1`: one sender sent keys until it was refused, and another's keyed message was then delivered.

**Attacked.** By its author: a sender who goes on for a week, a restart to refill the bucket, and many addresses. Each is a test.

A second reader ran it on real processes, with a quota of 1 MiB. One sender stored 18,432 keys and was then refused. Another's 101 were stored, and a repeat of one was stored once, also after a kill.
Ten seconds after that restart a message without a key was stored, and a new key was refused, as the cost above says. Clocks that jump and the keys' expiry were only read. Nothing was found.
