# Promises that were weakened, and tests that were loosened, between 179b17f6 and bac96f4a

    Findings: K67, K68, K69, K70, K72, K73, K74, K75, K76, K78, K80, K81, K82

2027-01-09, at 0bc6f9fe. By a model that made none of the changes. XF means expected to fail. Each new XF test was first run without its mark, and failed for the reason given. Verdicts that name no run come from reading.
The rows on two hosts and on the search were added at 4a8a884f, by another. K71, K77 and K79 are dealt with in part, and K83 not at all: see [what is left](#left).

## Promises

| row | clause | verdict |
| --- | --- | --- |
| K67 | A refusal counts as being reached | **Put back** in docs/promises.md. The checker had become stricter, but one excused refusal still ended a restart's judging, and its probes. They now go on until a receipt, which R63 requires 45 s after the hosts' faults end |
| | Also for a slow file with one copy | **[Open again](../bugs/large-file-refuses-mail-at-its-start.md)**, XF |
| | The excuse lasts 45 s after each fault | It needs faults of two hosts. The 45 s are those that promise 4 gives a restarted host. A forgery with one host down now shows that this excuses nothing |
| | Two bugs were closed by it | That one and [the other](../bugs/one-copy-is-lost-with-its-disk.md) are open again for one copy, XF |
| K68 | Misses of 25 s, of a hosted mailbox, and of the timer | No promise's meaning or checker's limit grew. Each is an open bug: [restarts](../bugs/many-destinations-restart.md), [the mailbox](../bugs/hosted-mailbox-in-a-surge.md), [the timer](../bugs/outcomes-late-on-full-cores.md) |
| K69 | T19 | Not as strict. **Put back**, XF, in `FewHostsTest`. I agree with [the argument](../bugs/store-gave-up-two-claims.md) that it cannot hold where a silent host may be replaced |
| | T54, and tests that went from two hosts to three | Not as strict, and **cannot be put back**. To a client, a liar that says nothing is a host that is down. If one of two sufficed, a tip that A confirmed alone would be lost with A's disk, and a desk that reached only B would miss it. `newsroom init` makes three, and warns of two |
| K70 | T33 and T57 gained "consent" | Not as strict. T33 is **put back**, XF, in `FewHostsTest`, in a story that breaks the old T57 too. [Its entry](../bugs/tip-sealed-on-one-hosts-word.md) is open again, since a cure exists and a warning is none |
| K75 | For drops, the 60 s bound only the outcome | [No design avoids it](less-than-the-brief.md), W2 |
| | A hostile host's loss; the warning's exception; T67 | [The first](../bugs/liar-voids-stored-mail.md) is fixed, by its entry. The others are open bugs with XF tests: [2](../bugs/split-group-gives-no-warning.md), [3](../bugs/two-restarts-revive-a-deleted-tip.md) |
| K76 | Known issues in place of cures | [Catching up](../bugs/mail-host-catches-up-slowly.md) and ["start the relays first"](../bugs/first-clients-fill-their-guards.md) are fixed, and so is [the founding](../bugs/guards-of-a-forming-network.md). [Bridges](../bugs/bridged-messages-time-out.md), [70 s](../bugs/many-destinations-restart.md), [7 s](../bugs/failover-is-slow-on-full-cores.md), [2 in 100](../bugs/surge-fails-ordinary-messages.md) and [48 s](../bugs/hosted-mailbox-in-a-surge.md) are listed as open bugs, and no longer as limits. The sentence about 40,000 routers is gone |

## Judges and workloads

| row | clause | verdict |
| --- | --- | --- |
| K71 | `million`'s clients start later | Already put back. Only sleepers are delayed, as before that change |
| K72 | `all_read` | As strict. Its limit was 60 s before and after, and mail that is unread by then breaks R22. Only an early end of the wait is gone |
| | The chat's backlog, and a drop's last reading | R90 bounds them by 20 s and 128 s. A drop [breaks that](../bugs/backlog-is-read-slowly.md), which is an open bug |
| K73 | Four minutes for a host | Already put back to two |
| K74 | `REASON`, sources | **Put back.** A warning of a break that is dated after a source's first tip needs two breaks since that tip, unless a host lies about restarts. One of an earlier break says that it does not concern them. 300 new seeds pass |
| | `REASON`, desks; `RECOVERY` | Weaker, and follow from the store's quorums. A liar's restart cannot be told from a true one. A liar among two is K69. Two empty disks cannot know whether a third has the mail, so a person must say so |
| K81 | A slot's trouble excuses all streams | Already mended: only streams on that slot, and for 45 s, as `FiguresTest` asserts. A stream that never reached any slot is still excused by trouble at any, since the history cannot name its slot |
| K82 | Deadlines get 1 s | Removed for restarts, with a forgery of 45.7 s. The other deadlines keep it, as they always had. Stalls are measured, and the harness must act for a probe to be delivered |
| | A void step is run again | `scripts/suspends` is the same as at 179b17f6. Every failure must span a measured suspend, and the second run must pass |
| | `./check` runs no plan of four suites | It runs `short` of each |

## Tests

| row | test | verdict |
| --- | --- | --- |
| K77 | One copy, and a large mailbox | **Put back**, XF, in `MailStoreTest` |
| | A flood from the endpoint's address | **Put back**, XF: 0 of 50 stores. It is [a shared address](../bugs/shared-address.md) |
| K78 | A damaged index is mended | **Put back**, XF, and [open](../bugs/damaged-index-stops-a-mailbox.md). The replacement was weaker than listed: the store opens after 576 of its 640 flips, all 320 in `by_box_and_id` among them, so those seem to hit free space. `aDamagedEntryOfAnIndexHidesNoMail` flips live entries, and passes |
| | A salvage keeps the order | **Put back** for mail that was stored before the copy, and passes (20 runs). In the old test's other case the two streams had no earlier order to keep |
| | A failed step fails only what is left | **Put back**, XF, and [open](../bugs/finished-acks-are-called-failed.md) |
| K79 | `norCanANewHostWithTheRosterInItsKey` | **Has a successor**, `aNewHostThatTakesItsSeatEarlyCostsNoFile`, which passes |
| K80 | `FewRelaysTest` | **Put back**, XF, and [open](../bugs/first-message-meets-the-old-run.md). One case of nine fails |
| | `BusyHiddenAddressTest` | **Put back**, XF, and [open](../bugs/uploads-draw-more-middle-hops.md) |
| | `OutputQueueTest` | As strict if the kernel does take 2,048 bytes whole. `UnixSocketWritesTest` now shows that on Linux, also with the smallest buffer. Elsewhere a wrong guess costs a hang-up, and no late message |
| | `SourceAddressTest` | **Put back.** The eight old cards pass. The three are XF, and [open](../bugs/three-cards-can-leave-no-way.md) |
| | `SafeRouteTest` | As strict. The old ranks are no longer doubtful but surely far ends, so only the tests' premise failed. Two new tests show that those ranks are sent no packet |
| | `LoadTest` | **Put back** in two cases, which pass with no waiting. In `moreNewStreams…` refusing is right, but waiting no longer gains time: each has 52 s from its offer, and it passes. `overloadNeitherCollapsesNorLasts` waits only in its set-up, and measures the same load by the same limits |

## Left

- **K71.** Runs of over 10,000 routers still start gently, real ones too. Putting that back needs such a run.
- **K77.** `soDoesATipThatALaterVisitCouldNotSee` with two hosts is not put back.
- **K79.** A removal that a new key defeats [now fails](../bugs/removal-misses-a-new-key.md). The tests that pass through `--accept-loss`, and the other removed ones, were not compared.
- **K83** needs a run of every plan. R73, R74 and T67 to T69 still have none.

## Since b664abbb

Promise 5 now assumes that a tunnel's owner has not waived its reservation. [The decision](../decisions/granting-turns-to-a-crowd.md) says why, and what the checker no longer sees.
