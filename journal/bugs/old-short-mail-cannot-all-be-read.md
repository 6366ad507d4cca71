# Hosts that b664abbb has filled with short keyed mail lack the room to read it

    Findings: new
    Status: open
    Test: FullHostsTest.soDoesTheShortMailWithWhichB664abbbHasFilledADisk (expected to fail)
    Found by: reading, when [hosts began to keep such room](reading-fills-the-full-hosts.md)

**How it shows.** Reading stops part of the way, and `status` says that the hosts are full. Nothing is lost, and the rest comes once two hosts have more room.

**Cause.** A short letter's pick, ack, key and tombstone take more than the letter did, and that release kept only 12 MiB free for them.

**A cure, not built.** Tombstones and picks of many letters could share a record, as acks do.
