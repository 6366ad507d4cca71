# A second reading of drops, sleep and the chat

The reader wrote none of them. It covers what followed `39c36426`. Nobody else has yet checked the reader's own fixes, except that the author of drops read the credential's.

## Found, and fixed

| fault | |
| --- | --- |
| [A message and its resend erased each other](../bugs/message-and-resend-erase-each-other.md) | Lost data |
| [A drop's address showed when its owner was online](../bugs/drop-shows-when-its-owner-is-online.md) | A leak |
| [The chat gave words to the wrong people](../bugs/chat-sends-to-the-wrong-people.md), in five ways | Leaks |
| [A false gap after a suspend](../bugs/false-gap-after-a-suspend.md) | A wrong answer |

Lesser ones in the chat, each with a test in `ChatTest`:

- Strangers could fill the disk, and unseen, with files that lack a part. Past 256 MiB their mail is now left at the hosts, unacknowledged. Discarding it would lose what its sender was told is stored.
- `/now` waited behind an opening that was itself waiting for a call. And nothing said that the router was asleep.
- `/forget` lifted a block.
- A file whose first part had expired was never mentioned.
- A script failed for an earlier run's message, and so would be run again.
- A script could end before it had printed its last receipt. That test failed once under load, and the chat was changed, not the test. No test forces that race.

## Tried on real processes, with no fault found

One run each, on 14 routers on loopback, with hosts and routers from before the fixes to drops.

- The chat's guide as written, and its move to another machine. The hosts' guide from `token` on: `status`, `replace` (a second is refused) and `revoke`. The testnet did the founding.
- 300 lines and a file of 9 MB, while both chats, both routers and a host were killed, that host was wiped, the sender's history was put back to an older copy, and the reader's writes failed at a limit on file size. All were in the history once, in order and intact.
- The chat on a sleeping router, also with a new identity. A full drop gave `peer_full`, and a revoked one `not_found`.
- `/dev/zero` as a card, token, line, text and file was refused within about a second. A token in UTF-16 works. No router's log had an address.
- Two minutes of fuzzing each: `readers` 7.4 million inputs, `mail-records` 2.6 million, `drops` 261,000. `chat` ran only 2,014, which shows little.

**Not tried:** wrong clocks on real processes, a host's full or old disk, `accept-loss`, a real suspend, groups on real processes, and sustained load. Closings, the store's watch and its writer were only read, and their tests run.

## Read for, and not found

A receipt before its commit, or a writer that waits for ever behind a leader that failed. A watch that misses a record between its listing and its hold. One drop's erasure in place of another's letter.
A signature or `reply_to` that can be moved to another drop or sender. A letter that can be stored behind a poll's start. A call that mail or a `send` can start. A closing that voids a parcel that had its receipt, without a lying host.

## Doubts that are left, from reading alone

- A watch needs a credential, but no registration. A stranger with 65,536 streams could take all of a host's watches, and push would fall back to polls.
- Each repeat of an unread message costs its reader a `Check`, one after another.
- Two letters on different connections within one second have no order. Twelve chats in a row on loopback kept theirs.
- A call fetches mail only while a program has the mailbox open, and a call that a suspend interrupts goes on after it. The guide now says both.

## Changed tests

Every hunk that removes a line from a Java test or fixture since `39c36426`, up to "Count a source's tips again once the hosts are back", was read beside the lists. The Python harness [has its own reading](one-harness-second-reading.md).

| change | verdict |
| --- | --- |
| `OutputQueueTest.neverHasToHangUp…`, 16 bytes to 2,048 | **Weaker**, as its list says. A socket that takes less now costs a connection, and no wrong answer. Its sibling still holds for any |
| `PlaceRenewalTest.roomThatIsPaidFor…`, dropped | Right: what it tested is gone |
| `ShortOfCpuTest.aBurstIsNoLonger…` lost its two stalls of 1 s | It hides nothing: with two real stalls put back before its second of late turns, it passes |
| `DropSearchTest`, loosened after seed 2 | Right. An ack without an answer may take effect at any time, and nothing else may be skipped. It did not find the loss above |
| The simulator's probes, after seed 45124 | As strict: a probe counts only for the slot that it reached |
| `WriterTest.writesThatArrive…` | The same claim |
| The rest of the lists for drops, places, slots and surges | As they say. `FairPoolTest` is a little stricter |
| `CachedStretching` | Its key has the cost, the passphrase and the salt, so a wrong passphrase still fails. No test in the newsroom asserts that two desks' salts differ, and the fixture's now cannot |
| `./check`, `verify/models/check` | No step or condition is lost, and every job is awaited. Core's and lab's tests now run at the lowest priority, so their timeouts may fire on a small busy machine |

The reader changed no assertion. `FakeDrops` can now hold requests until a `wake`, the drops' `Sender` can be suspended, and their `Owner` can put off erasing. `SimSource` and `RealSources` call `resume`, as the programs do.
