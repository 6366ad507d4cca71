# The newsroom's fault search

2027-01-05

## The problem

The review's P1 to P5 each took two faults, and were found by hand on real processes. The newsroom's logic used threads, polling and `nanoTime`,
so no seed could replay a fault, and nobody could try thousands of combinations.

## How to make blocking code replayable

| option | |
| --- | --- |
| Rewrite it as state machines, like `core` | Not built. It would have replaced every class in `rpc`, `host`, `source` and `journalist` while their bugs were being mended, and straight-line code is easier to audit. |
| Rewrite its bytecode in the lab, as Cassandra's simulator does | Not built. Shipped code would need no seam, but a reader could not see what is replaced. |
| Give virtual threads a scheduler of our own | Not built. It needs a private constructor of the JDK, and a thread that blocks on a lock shared between runs would change the order. |
| Pass a context to every class | Not built. `format` reaches its cryptography statically, so nearly every signature would change. |
| **A `Platform` in a scoped value, and ordinary threads of which one runs at a time** | Chosen. It took one mechanical commit (`8e211fd`), and `PlatformRulesTest` keeps it so. |

The price is that shipped code has a point at which its cryptography and randomness can be replaced, though only by code in the same process; and that tasks change only at
waits, so a race between two threads that do not wait is never tried.

A task that waits runs the scheduler itself, and goes on without a switch if it is the next, so polling is cheap. 300 seeds took 77 core-seconds
on five threads, warm-up included (`lab newsroom --seeds 300`). I guessed that a single carrier thread would save the hand-overs' system calls; it took 71. SQLite
has the largest share. It stays real, on tmpfs, since a fake would have to repeat the hosts' queries. Other files are real too, with a model of what was synced.

## Whether it can fail

On the code before the cures (`0bc5ef1`), 709 of 2,000 seeds failed, under every rule that P1 to P7 break. Then each cure was taken out of the mended code, one at a time, and seeds were run from 1.

| taken out | first seed | finding |
| --- | --- | --- |
| P1: `HostGroup.isConclusive` always true | 61 | a tip was sealed without Ada, who was ready |
| P2: two hosts confirm a deletion | 16 | told that a tip is erased, and it is not |
| P3: one full host means "not sent" | 319 | a desk shows a tip that "was not sent" |
| P4: caught up, whatever chunks are missing | 52 | a host shows no warning, and lacks a file |
| P5: no fetch before a deletion | 21 | told that a tip is erased, and it is not |
| the sync of a chunk | 14 | a host has lost a confirmed file |

At first P4 was not found in 2,300 seeds. The judge waited for an actual loss, which needs a second disk replaced within seconds of the first. It now checks the
host's claim itself, after every step.

## What it found after the cures

60 of the first 800 seeds still failed. All figures are simulated.

| finding | mechanism | cure |
| --- | --- | --- |
| Under a wrong network time a tip got two receipts, and was then hidden or erased. Sources were told that the roster had expired, or that nobody was ready | Erasing needed both clocks, but writing only one | Nothing is dated while the two disagree. Someone whose computer is two days out must now set it first |
| Desks said for months that a host "did not answer in full" | Hosts whose network time was ahead took junk from the future | A stranger's item must be current by both clocks |
| "Nobody is ready", or a reply that a colleague could not open | The week changed between fetching prekeys and sealing | Fetch again |
| A kept reply was never taken | The retention had been shortened since it was sealed | Hosts honour the roster's former retention |
| "Not sent", and the tip arrived, once even twice | A second try, or the second copy of the files, failed after the letter was out | "Not sent" holds for all tries; a repeated tip keeps its files' key |
| A file stayed at one copy | A half-copied file was erased as an abandoned upload | The replicator fetches the item again |
| A tip was lost though no host warned | After a host was removed, the others still counted as caught up | They catch up again |
| "You are not in the roster" | It was concluded from a wiped host's refusal | Only a signed roster says so |
| "The hosts have erased it too", with a letter left | A desk cannot delete what was sealed before it joined | The sentence now says what was erased |
| A reply's file was missing, with no warning | Its absence was taken for a deletion | Only a tombstone shows one |
| `status` showed no warning for a second after a host had learned of another | Warnings were refreshed by a timer | This one is given at once |
| "Nobody is ready" | A wiped host with a wrong network time copied the wrong weeks' prekeys | It copies those of both its clocks |
| "Yours was not sent", and it arrived | A hostile host refused it, and kept it | The sentence now says that it was refused |
| All hosts went back to old disks, and nobody was told | They agree with each other | A desk checks that the last letter it fetched is still there. This sees only some such losses |

The judge was wrong too: it took a letter that a killed desk had already fetched for one brought back; it counted a removed host's disk as gone while that host still
served it; it drew stories whose invitation named only a hostile host; it took a host's removal for finished before the others had the roster; and it missed that a
prekey had been lost and published again while a tip was being sent. Each of these narrowed the judge after a seed had failed, so they deserve a second reader.

Every cure but the two new sentences has a story in `RegressionStoriesTest` that fails without it. The doubled tip has its test in `SendingAgainTest`, and the colleague's reply in `ConversationTest`.

## The last search

`lab newsroom --seed 600001 --seeds 20000`, with every cure above: **no seed failed.** It took six and a half minutes on eight cores. It judged 614,069 times whether a letter was shown,
139,139 receipts, and 3,933 letters that were said to be refused or not sent. Counted apart: 10,393 times a reader missed a letter whose every copy had been destroyed,
24 times only an unknown host knew better, and in 41 seeds a hostile host had to be removed.

The four searches before it were each stopped after some 3,000 to 10,000 new seeds, because one to three had failed. So more seeds will probably find more.

## Real power loss

`verify/powercut/newsroom`, on real processes. Both hosts' file systems are shut down at once without a flush, half of the times just after a receipt.

| | cuts | confirmed | with files | lost | doubled or damaged |
| --- | --- | --- | --- | --- | --- |
| as shipped | 25 | 39 | 24 | **0** | 0 |
| syncing disabled | 3 | 12 | 3 | 9 | 0 |

A loop device never tears a block. The judge sees only the desk, so a write that one host lost and the other kept would be repaired unseen.

## Again, with a stricter judge

After [the judge was checked and tightened](../reviews/changed-tests-reviewed.md), `lab newsroom --seed 700001 --seeds 20000` at `69d09e57` **failed one seed, 715839**, which [has since been mended](newsroom-loss-and-stale-hosts.md). While disks were being emptied and a host had crashed,
a tip was sealed to one journalist although three others were ready. The receipt named that one truly, and the tip arrived.

## Five changed tests, checked by a second reader

2027-01-05. Someone who wrote none of them read the changes since `7d5b5f7f`. The tests were not run for this.

| test | as strict? |
| --- | --- |
| The judge's new rule `LOSS`, and provisional tips | Yes, for all that was judged before. A provisional tip need not be sealed to every journalist, but only sources who agreed may send one, and the other half are judged as before. The new rule has three weaknesses: "has not caught up" counts as a warning of loss; one restart excuses "may have lost"; and nothing checks that this warning clears. It also assumes that every warning is read, so it did not find [P10](../reviews/internal-reviews.md#the-newsroom-under-faults-and-attack). |
| `Judge.canTellFromCount` | As strict as at `7d5b5f7f`, which never failed such a case. **It is less strict than the first `LOSS`, and was narrowed after seeds had failed.** The sentence that it accepts is shown on every complete visit, so it is no alarm. It is true, it applies only when every earlier tip is gone, and nothing stored could then show more. |
| `InboxTest`, `SealedLetterTest`, `VectorsTest` | Yes. Every assertion remains, and the notice must now outlast a failed download. The vectors were generated again by the code, so they only detect later changes. |
| `GuidesIT` | Yes. Each port is replaced by the same free one throughout a guide, so a guide that names two different ports for one service still fails. |
| `newsroom_pages.py` | Yes. The check of the inbox's title moved to the first unlock. The slower upload has no time limit on it, and the test now also requires the time left. |

## After the changes to storage and rosters

2027-01-06, at `400765e1` and two commits shortly before it.

| check | how much | result |
| --- | --- | --- |
| `lab newsroom` | 6,000 seeds from 10300000, and five that had once failed | one failed, by the judge's fault |
| `verify/newsroom/run` | seeds 301 and 302, and 303 scripted | no promise broken |
| `verify/powercut/newsroom` | 37 cuts, 60 confirmed tips | none lost; the control lost 3 of 6 |
| `verify/powercut/run`, on ext4 images that were shut down | 35 cuts, 107,956 confirmed messages | none lost or stored twice; the control lost over 170,000 |

Seed 10305685 broke `RECEIPT`. A wrong clock made the administrator remove a second host before the first removal was published, and a tip was confirmed while both still ran.
The judge counts no copy on a removed host, but discounted only one receipt for all of them. It now discounts one for each. That is less strict only while two removed hosts run.

**A second reader** agrees that the judge was wrong. In that seed three hosts had been removed, but the roster in use still named two of them. Each time that a letter had three receipts, it was on those two and on host 2, so every receipt was true.

The judge was not as strict as it could be. It discounted every removed host that ran, whether or not that held the letter. So with two of them, two receipts proved nothing.
A trial judge that discounted only those that hold the letter passed this seed and seeds 1 to 400. There it was stricter in 28 of the 102 confirmations beside a removed host, and none had two of them, so the change weakened none of those seeds.
The judge has since been changed to that rule. By reading, hosts that are switched off during a command still count as one, which could be a false alarm.

**A second reader** of that change finds it only stricter. It can only raise the count of good receipts, and each use of that count demands more of a higher one: `RECEIPT`, both checks of `REPLACEABLE`, the reason for a lost file, and whether a loss must be warned of.
What counts as untrusted for every other rule is unchanged.

## With that judge

2027-01-06. `lab newsroom --seed 11100500 --seeds 6000` failed three seeds, and an earlier search one more. All four fail at `1e7b7c09` too, and in none was the judge wrong.

| seed | rule | bug |
| --- | --- | --- |
| 11102764 | `RECOVERY` | [A hostile host could block `publish --force`](../bugs/bad-answer-blocks-force.md) |
| 11104360 | `RECOVERY` | [Hosts with nothing but their keys never copied](../bugs/hosts-with-only-keys-never-copy.md) |
| 11100744 | `LOSS` | [An early backup hid a loss](../bugs/early-backup-hides-loss.md) |
| 11100309 | `LOSS` | [A later tip hid a loss](../bugs/later-tip-hides-loss.md) |

All four pass with the cures, and so did 3,000 new seeds from 11200000. That is too few to show that failures have become rarer.
The last two leave [a case each](../bugs/loss-with-no-earlier-checkpoint.md), which a search can still find.
