# A flood from many addresses has a mailbox's keyed messages refused while it lasts

    Findings: K27
    Status: no fix is possible
    Test: MailStoreTest

**How it shows.** Found by the author of [the reserve of keys](keys-shut-out-keyed-mail.md). An attacker first uses up the quota for keys, and then takes each token of the reserve as it comes, from an address that has not lately had one.
By default that takes 12 messages a second, from about 4,096 addresses, without a pause. Others' messages with a new `key` compete for the same tokens, and mostly fail with `peer_full`.
Nothing is lost or stored twice, messages without a key are stored, and the next token after the flood is free. `aFloodFromManyAddressesLeavesRoomWhileItLasts` is expected to fail.

**Cause.** A finite disk that remembers each key for a week can take keys only at a finite rate. An address costs next to nothing, so the attacker's messages are those of a crowd of honest senders with one message each, and no rule can refuse only the former.

**What would make it dearer.** A proof of work for each key, which rises as the reserve empties. It needs a new field in streams, since the proof that opens a stream is paid only once, and an attacker with more processors than the honest senders still wins.

**Second reader.** Agreed, for a mailbox that takes keyed mail from strangers. A new key must be remembered or refused. If it is forgotten, a repeat is stored twice. These were considered:

| way out | why it fails |
| --- | --- |
| Fewer bits for each key, as in a Bloom filter | It gains a constant factor, and a false match confirms a message that is not stored |
| Forget a key once its sender has seen the receipt | The attacker never says so, and an application may send again after a receipt |
| Let the sender keep the evidence | A sender repeats because nothing came back |
| Prefer old addresses, or draw lots | The attacker's addresses age too, and he holds most of the lots |
| A list of senders that the reader trusts | It would protect those senders, as a new feature, but no stranger |

The operator can raise the price without limit: the rate is proportional to `--mail-quota-mib`. That no rule helps does not show that 12 a second is the best default. The refusal is explicit, so promise 1 holds.

**Known senders are now protected**, and the verdict is about strangers. The first 1,024 senders whose keys a run takes, while the quota has room, may each overdraw the reserve by four keys a round: by default four in six minutes.
The debt delays others, so the disk's bound grows by at most one burst (`aFloodFromManyAddressesLeavesRoomForASenderWhoWroteBeforeIt`). The list is in memory, since the file must not show who wrote.
So a restart during a flood ends the protection, and whoever first writes after 1,024 of the attacker's addresses has none.

**Read again, by a model that wrote none of it.** The verdict holds for strangers. It does not cover known senders after a restart: a list of salted hashes on the disk would protect them, but would let whoever takes the disk test who wrote. That is a choice for anonymity, and no proof.
