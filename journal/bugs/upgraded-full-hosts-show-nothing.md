# Full hosts of bac96f4a show no keyed mail after the upgrade, until they have room

    Status: open
    Test: none of its own, since it needs that release's disks. [Its kin](old-short-mail-cannot-all-be-read.md) has one that is expected to fail
    Found by: a model testing bcc6e46f

**How it shows.** Other files fill the hosts' disks. `bac96f4a` shows 30 of 30 keyed messages, and this release none, in both of two runs. `4498513b` showed one of 30, and this release none. Nothing is lost, and `status` says why.

**Cause.** Those releases kept no `Ballast`, and a keyed message is shown only once its pick is on two hosts.

No cure was tried. Freeing some room on two hosts ends it.
