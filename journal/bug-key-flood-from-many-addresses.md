# A flood from many addresses has a mailbox's keyed messages refused while it lasts

    Findings: new
    Status: open
    Test: MailStoreTest

**How it shows.** Found by the author of [the reserve of keys](bug-keys-shut-out-keyed-mail.md). An attacker first uses up the quota for keys, and then takes each token of the reserve as it comes, from an address that has not lately had one.
By default that takes 12 messages a second, from about 4,096 addresses, without a pause. Others' messages with a new `key` compete for the same tokens, and mostly fail with `peer_full`.
Nothing is lost or stored twice, messages without a key are stored, and the next token after the flood is free. `aFloodFromManyAddressesLeavesRoomWhileItLasts` is expected to fail.

**Cause.** A finite disk that remembers each key for a week can take keys only at a finite rate. An address costs next to nothing, so the attacker's messages are those of a crowd of honest senders with one message each, and no rule can refuse only the former.

**What would make it dearer.** A proof of work for each key, which rises as the reserve empties. It needs a new field in streams, and an attacker with more processors than the honest senders still wins.
