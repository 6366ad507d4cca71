# A second reading of the readers' own fixes

2027-01-08, at `bac96f4a`. By a model that wrote none of it. It covers the fixes that followed the readings of [drops and the chat](second-reading-of-drops-and-chat.md) and of [slots](second-reading-of-slots.md).
It is by reading, unit tests and one simulation. No real router was run. Nobody has read this reader's fixes.

## Found, and fixed

Each has a test that failed before its fix.

- [A refused pin lost a message](../bugs/refused-pin-loses-a-message.md).
- [One floodfill could silence the alarm for stolen keys](../bugs/false-claim-hides-a-thief.md).
- [A paste went to the last choice](../bugs/paste-goes-to-the-last-choice.md).
- [A full quota hid a member's removal, and a block lifted the quota](../bugs/strangers-quota-and-groups.md).

## Read for, and not found

- **Pins.** A repeat that is erased before an accepted pin is durable: the write comes first, and a pin that was listed is durable by the storage's contract.
- **Invitations.** A way round the signature. The socket, SOCKS and sleeping destinations all end in `useIfAuthentic`, and the signed bytes have their own prefix.
- **`STORED_BESIDE_OTHERS`.** A comparison with `STORED` that takes it for a failure.
- **Consent.** A way to seal without `checkMaySeal`. The command and the page both warn through `rosterWarning`, which sets the flag.
- **`not_found`** on one host's word, and an erased message that the chat still offers.

## Doubts that are left, from reading alone

[Both have since been mended](second-reading-of-the-last-changes.md).

- A group's name is its founder's choice, if it is free. A stranger who guesses `#desk` before the real one arrives gets that name, and the real one is `#desk-2`. Both arrivals are shown, with their founders.
- SOCKS ignores an unsigned invitation, where the socket says why it refuses it.

## Changed tests

| test | verdict |
| --- | --- |
| `Timeline.excusesTarget` | **Was too wide, and is narrowed.** The history now names each stream's slot. Only that slot's trouble excuses, and only for the usual 45 s afterwards. In `FiguresTest`'s new case it excused four failures of four, and now one. Earlier simulated figures for slots used the wide rule |
| `BusyHiddenAddressTest` | **Weaker in tunnels**, six for four, and that is not restored. What finds guards is the paths drawn, which it never bounded. It now allows the 12 that were measured with four tunnels, and draws 10 |
| `OutputQueueTest.neverHasToHangUp…` | **Weaker, and accepted.** The old case needs a write for each message. The new assumption was measured on Linux: in 7,500 fillings each, a Unix socket's shortest partial write was 2,240 bytes with the least buffer, and 36,544 with the default. No other kernel was tried. Where it fails, a connection ends, and no answer is wrong |
| `PlaceRenewalTest.roomThatIsPaidFor…` | Rightly dropped, with `onPaid`. Its sibling keeps the story from outside, and now asserts the bound too |
| `SurgeTest` | It has not changed since its one commit, so any easing was of a draft. It sends about 40 ordinary messages a second, where the plan `surge` draws about 29, and its limit implies R45's. It passed on two new seeds (p99 8.8 and 9.5 s, no failure). **With 1.6 times its conversations it misses its 15 s** (17.4 s, no failure). It has no restarts, so it says nothing of [the open bug](../bugs/surge-fails-ordinary-messages.md) |
| `DropSearchTest` | Right. Only what was acknowledged may be skipped, and all else that is stored must be read by the last run. **It never repeats a key**, so it cannot find faults of resends |
| The drops' checker, "Read a drop until its mail stops coming" | As strict about loss. **Weaker about time:** a backlog had to be read in 120 s, and now one message in each 120 s will do. Not restored. The chats' last fetch changed in the same way |
| The drops' checker, hosts' recovery | As strict. It waits twice as long, but R83's limit is the same. The operator's `status` may now be repeated, as the guide says |
| R88, `chat-failed` | It no longer judges a run that began before the faults ended, and no longer excuses a later one |
| `RouterLoopTest.aBacklogIsReadToItsEnd…` | The same assertion, but **it fails if its thread stalls for 2 s**. Not mended |
| The other hunks that remove a line of a test or checker since `ab55ae19` | New arguments, moved code and fixtures. As strict |

The older lists have had [their readers](README.md), and their diffs were not compared again.
