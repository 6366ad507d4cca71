# One sender's keys can shut out everybody's keyed messages

    Findings: new
    Status: open
    Test: MailStoreTest

**How it shows.** What remains of [a bug](bug-keys-fill-the-mailbox.md) that a tester of the core found on real processes. A sender who knows a mailbox's address can use up its quota for keys: 33 million by default, or about five hours of sending at the rate seen on one machine. For up to 8 days, every message with a new `key` then fails with `peer_full`. Nothing is lost or stored twice, messages without a key are stored, and raising `--mail-quota-mib` makes room. `oneSendersKeysLeaveRoomForAnothers` is expected to fail.

**Cause.** A key must be remembered for 7 days, and the disk is finite. Forgetting one early could store a message twice.

**A cure that has not been built.** A share for each sender. But the file would then show which keys have one sender, which it now hides once the mail is read, and an attacker can make new addresses at almost no cost. It would need a price for each key that rises as the quota fills, such as proof of work.

**Another, rejected on paper.** Keeping half of the quota back, and releasing it hour by hour, would end the refusals within an hour of a flood. But the attacker would need only 45 s of sending in each hour to take each share, and an honest burst would have half the room.
