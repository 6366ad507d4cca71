# Mail, the libraries, the network file and the page, on real processes

By a model that wrote none of the changes, on 2027-01-10. All ran on four cores of a busy machine, often two or three networks at once.

**No mail was lost, repeated, renamed or wrongly attributed, and no receipt or `not_delivered` was false. One order was wrong:** [what follows a resend can overtake its original](../bugs/what-follows-a-resend-overtakes.md).
That was mended in de0ded35e, before the last two, short runs.
One plan missed the harness's own limit for a chat's backlog, while it shared its cores with two other networks.

## Mail's promises

| promise | result |
| --- | --- |
| Each accepted message has one outcome within 60 s | Held |
| A confirmed message is shown, whole and with the right `from`, until it is acknowledged | Held |
| A refused or `not_delivered` one is never shown | Held |
| What a stream shows is in order, with no false `gap` | Held |
| A resend is not shown, and its original comes before what follows it | **The order broke**, for 16 keys in four runs |
| After the reply to `ack`, no later connection is shown the message. Before it, a later showing has `again` | Held |
| `stream_id` and `seq` never change. `stream` changes only if its label was used again, and `answers` is right | Held |
| An ack by id, or on the asker's connection, is never refused for doubt | Held |
| An ack that is refused for doubt has no effect. A repeated old ack of a label erases no newer answer | Held, for over 500 refusals and 250 repeats |
| The third host is missed only while one is out | Held. The first run did not check it |
| A replaced or wiped host serves again, and `mail-hosts status` says so | Held. It had [failed](mail-as-facts-on-real-processes.md#findings) the day before |

| run | commit | minutes | load | result |
| --- | --- | --- | --- | --- |
| `drops five --seed 270110` | 602ed1e39 | 14 | 31,691 accepted | Kept |
| labels, seed 27101 | 602ed1e39 | 12 | 16,585 sends | Five keys overtaken |
| `drops two --seed 270111` | a5ca5c51e | 12 | 15,160 accepted | Kept |
| labels, 27102, with two readers at once and several hosts out together | a5ca5c51e | 13 | 21,596 sends | Four keys overtaken |
| libraries, 27103 | 4c5e75184 | 10 | 10,317 sends and requests | Held |
| labels, 27105, with keys always in one order | 27d5c07bd | 14 | 19,799 sends | Five keys overtaken |
| `drops chat --seed 270112` | 27d5c07bd | 10 | 5,554 accepted, 953 typed | **R90 broken** |
| the same seed, with the cores to itself | e8a15e5a3 | 7 | 4,135 accepted, 713 typed | Kept |
| labels, 27106, as 27102 | 87b0fe6a9 | 7 | 7,983 sends | Two keys overtaken |
| libraries, 27107 | 87b0fe6a9 | 7 | 5,319 sends and requests | 26 `unknown` messages were overtaken |
| labels, 27105 and 27108, with keys always in one order | 74f133b5c | 4 each | 10,229 sends | Held. The old rate would have given two or three overtaken keys, so this is weak evidence |

**R90.** A chat showed its backlog in 27 s, where 20 are allowed. Nothing came for 10 s after `open`, and then all came once and in order. The second run was only to tell contention from a fault. Its backlogs were smaller, so it does not prove that the cores were the cause.

**The 26** had gone to a drop and failed as `unknown`. The library's next messages opened a new stream, and were shown first. The socket allows that, but the libraries' guide said without exception that messages to one peer arrive in order. It now has the exception.

A run of labels with added delay, seed 27104, did not start, since the kernel had no `netem`.

**Labels** is [the earlier script](mail-as-facts-on-real-processes.md#what-ran), with more. Questions draw their labels from a small moving set. Readers acknowledge by label or by id, and repeat earlier connections' acks.
Hosts are out for up to 45 s, and are replaced. Its judge follows ids, and caught a planted loss, repeat, renaming, disorder and disappearance. The script is not in the tree.

**Libraries** has Python and Node write to each other and ask each other, live and by hosted mailboxes, while both routers and the hosts are killed, paused, cut off and wiped.

## Other findings

| finding | state |
| --- | --- |
| A tab went offline for good when a relay refused a message. TeaVM's `ArrayDeque` skipped elements on removal, which stopped the router | Fixed in cd9ac1646. Then 40 sends under pauses gave 34 receipts and 6 refusals, and the desk had exactly those 34. In Firefox it was 28 and 1, likewise |
| The page then told its user to check that the computer is online | Changed in dde69f800, and not tried again |
| `on_request` acknowledged a stored question whose answer had failed, so the asker waited for ever | Fixed in 2b865716b. The answer then came, after 60 s |
| A live `request` that was certainly not delivered raised an error with no `outcome` | Fixed there too. None in the next run |
| A second embedded router on one folder was refused, but freed the first one's lock. Another process could then run there | Fixed in a28c0d09a, and tried again |
| The embedding guide's example printed `0 > -5` for a wrong path | Fixed, and tried again |
| `chat --json` prints C1 and bidi controls unescaped, and an `error` does not name its line | Fixed in a5235f91c, and tried again |
| `network check`, in a program with no file of its own, accepts any self-signed network file without a warning | Fixed in 2f5b72c86, and tried again |

**What held.** In a normal window, neither Chromium's profile nor Firefox's had the phrase, the text, or a file's name or content. Both had the link, as the guide says. The page asked its site for nothing else, and never said Sent early.
The network file refused a fork, a rollback, a stranger's file and too few signatures, and took a change of keepers. A mirror was asked only with consent, never behind a bridge, and six bad ones each got a clear error.
`chat --json` passed 30 odd lines through whole, or refused them. Both libraries installed from a git URL.

## Second reading of changed tests

| change | as strict? |
| --- | --- |
| Mail's model, `MailModel`, `RandomStoriesTest`, `ReadingTest`, `HostedMailTest` | Stricter. The model held in 4,000 new seeds, and failed under each of its 28 mutations |
| `Mail.ack` goes by id where a label is refused | Yes, given the break. Only `RandomStoriesTest` checks that a host was really silent |
| A keyring for each plan; other cards in `SecondRoleTest`, `FirstErrandTest` and `ClientRouterTest`; `StuckTunnelTest`; `LateAnswersTest`; `RetryQueueTest`; the pages' selectors; `BridgeTest` | Yes |
| `FastTransferTest` threw away the draw that had failed | Not at first. Yes since 3b9aaedb7 |
| `SpliceTest`'s two cases moved a layer down, and `OverloadedRoutersTest` ran for half as long | Not at first. Yes since e8a15e5a3 |
| `LatenessTest` and `LivenessTest` | For the new rule, which takes five bad seconds and not two |
| `RandomRanges` stopped cutting off whole ranges after a failure | Not at first. Yes since 28f04a12d |

**The model of mail** has two blind spots. The design itself tells the judge where it went past a repeat, so that is always excused. And a listing returns all letters at once, so it cannot show a fault of paging.
**[The proof about three cards](../bugs/three-cards-can-leave-no-way.md)** holds for a list that the host cannot know, but not for a public one or an invitation's.

## Not checked

Lying hosts, full disks, wrong clocks, expiry and upgrades. Narrow lines and crowds under the new admission. The page without `--testnet`, and its pictures. The packages.
