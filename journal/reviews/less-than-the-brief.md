# Where the documents promise less than the brief

    Findings: W1, W2, W3, W4, W5, W6, W7, W8, W9, W10, W11, W12, W13, W14, W15, W16, W17, W18, W19, W20, W22, W23, W24, W25, W26, W27, W28, W29, W30, W31

2027-01-09, at 0bc6f9fe. By a model that wrote none of them, by reading, but for W19 and W23. Another model read them at 49a336cf, agreed, and added the last clauses of W15, W16, W23, W29 and W31. A *limit* is one that no design avoids.
W21 has a clause that is [left](#left).

## Promise 1

| row | what is less | verdict |
| --- | --- | --- |
| W1 | A mailbox's receipt means stored, by the receiver's word | **Limit.** The mailbox is the destination's application, and its reader may be away for days. `as` says which receipt it is. No sender can check what a receiver does with bytes |
| W2 | A drop's mail expires unread | **Limit.** Finite disks must end mail that nobody fetches, or refuse all later mail. The receipt gives the date. Telling the sender whether it was read would show strangers when the owner is online |
| W3 | A failure may be `unknown` | **Limit** (two generals). Cut the line before the message, or before its receipt: the sender sees the same, and must answer within 60 s. A drop's hosts cannot tell that their receipts were lost, so they keep it |
| W4 | "Accepted" begins at the reply; a closed socket is a failure | **Limit.** Bounded memory needs back-pressure before acceptance, and the brief speaks of accepted messages. A dead router can only close. Sleeping is the user's choice |
| W5 | Outcomes come late | Frozen: **limit**, since it runs no code. On full cores: **[open](../bugs/outcomes-late-on-full-cores.md)** |
| W6 | The last check is the application's; stopped clocks | **Limit.** A pause can fall after any check, and [one that stops all clocks shows nowhere](../bugs/paused-machine-keeps-wrong-time.md) |
| W7 | Mailboxes repeat | Until `ack`, and at two routers: **limit**. A reader that died before or after acting looks the same, so the choice is a marked repeat or a loss. After a salvage, or from a host that hides the only copy of an ack, it is the same choice. A resend is a new message, and no finite disk keeps keys for ever. A repeat after an ack is **[open](../bugs/unpinned-copy-comes-again.md)** |
| W8 | Disks can lose confirmed mail | Loss of every copy: **limit**, whatever their number. By one hostile host: **[mended](../bugs/liar-voids-stored-mail.md)**, by its entry. That upgraded mailboxes have one copy is **[open](../bugs/one-copy-is-lost-with-its-disk.md)** |
| W9 | That can be silent | A whole disk's snapshot: **[limit](../bugs/mailbox-one-copy.md)**. A seat with two machines: **[open](../bugs/split-group-gives-no-warning.md)** |
| W10 | Memory is never cloned | **Limit.** Take the snapshot just after the last check before a handover. Both copies hand over |
| W11 | SAM and SOCKS have no receipts | **Limit** of those interfaces, which have no word for one, and a Unix socket none for a reset. The two minutes are a reader's, whose sender is dead. Datagrams are not the streaming layer |
| W12 | Clocks are within 3 s | **Limit.** Expiry is a claim about time. A router whose own clock is wrong, and most of whose peers lie alike, sees a consistent world that is in the past |

## Promises 2 and 3

| row | what is less | verdict |
| --- | --- | --- |
| W13 | A gateway can recognise an address, and a guard has an IP address | **No less.** The brief forbids one relay to have both. With published leases, somebody must be named in them, and somebody must get the sender's packets |
| W14 | Relays do not work together | **Limit.** With no authority over identities, two relays of one owner look like two owners' (Douceur's Sybil argument) |
| W15 | Timing | Restarts: **[open](../bugs/few-see-every-restart.md)**. Two machines: [as W14](../bugs/second-machine-matches-times.md). A guard that confirms a known address by sending to it: **no less than the brief**, whose promise is about records, but avoidable. It takes cover traffic at a constant rate, with every cell sent through several guards, or one guard need only pause and see who stalls. That is a feature, and the threat model states the limit |
| W16 | Small networks, `--testnet`, hostile cards | A middle hop has no sender's identity, so promise 2 stands. A testnet on one machine has one observer of all. Hostile cards are a **limit**: a newcomer knows only what they tell it. To [mark](../decisions/marking-by-floodfills.md) a router that hides takes two machines, so that is W14 |
| W17 | A lookup may fail, and counts from its request | **Limit.** A reader that is cut off from the owner and every fresh replica must fail or be stale. Freshness is checked at the moment of use, and an answer can be delayed after any check. R13 bounds the messages that fail for it |
| W18 | One router for each key or slot | **Limit.** Two routers with one key, on two sides of a partition, cannot know which publication is newer. A dead slot looks like a slow one |

## Promises 4 and 5, and scale

| row | what is less | verdict |
| --- | --- | --- |
| W19 | A refusal counts as reached | **[Mended](weakened-promises.md)**, and with one copy **[open](../bugs/large-file-refuses-mail-at-its-start.md)**. Counting from the start, or from when it is given its keys and token again, is a **limit**: nothing can answer sooner |
| W20 | Half of the network is not enough | Under three relays: **[limit](../bugs/no-route-at-all.md)**. Exactly three: **[open](../bugs/three-relays.md)** |
| W21 | An isolated router | **Limit.** I agree with [the proof](../../docs/promises.md#the-one-case-that-no-design-passes) |
| W22 | Known misses | **Open:** [CPU](../bugs/many-destinations-restart.md), [a surge](../bugs/hosted-mailbox-in-a-surge.md), [full cores](../bugs/collapse-on-full-cores.md), [luck](../bugs/last-search-misses-restarts.md) |
| W23 | Round trips over 5 s | Called a lasting limit with no argument. Now **[open](../bugs/round-trips-over-five-seconds.md)**, with a test. A sleeping router is off the network by its user's choice. Between versions: a **choice**, which the changelog states. The failures are explicit, so promise 1 holds |
| W24 | Reservations and quotas | **Limit.** A finite line cannot carry, nor a finite core answer, all that strangers offer. The reservation is what was accepted |
| W25 | An unmeasured line; a link that does not work | The first is **[open](../bugs/narrow-relays-accept-too-many-tunnels.md)**. The second is a **limit**: nothing reaches a neighbour that takes nothing. The owner is told |
| W26 | A shared address; a rate that falls | The first is **[open](../bugs/shared-address.md)**. The second is a **[limit](../bugs/transfers-overtaken-by-congestion.md)** where the line itself slows after acceptance, and the failure is explicit |
| W27 | Storms and surges | **Open:** [the collapse](../bugs/collapse-on-full-cores.md), [the surge](../bugs/surge-fails-ordinary-messages.md) |
| W28 | The three failures have no stated bound | **Mended:** docs/promises.md states what the harness requires. docs/performance.md gives the messages that were left out beside that run's figure |
| W29 | Whoever pays most wins | **Limit** in kind: anonymous attackers differ from honest users only by what they spend, and any fixed number of replicas is sometimes all hostile. Only the prices could be raised, each by a new kind of work |
| W30 | 40,000 routers were only simulated | They have since run, and collapsed: **[open](../bugs/collapse-on-full-cores.md)** |
| W31 | Tunnels are counted for each destination | A choice: shared inbound tunnels would link a router's addresses by their leases. The brief's 3.75 destinations for each router, with four each, make 15. Its eight for each router describe that load, and are no promise: a tunnel with no destination would carry nothing. The six after an upload are **[open](../bugs/uploads-draw-more-middle-hops.md)** |

## Left

W21's proof covers neither of these, and they have no open entry or test. A client leaves no backups. A bridged server cannot fetch one from an address that has another key.
