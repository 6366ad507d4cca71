# A second reading of the store, its clients and the changed tests

*2027-01-08, against `179b17f6`.* A model judged all of this. It wrote none of the code. It worked mostly by reading, and ran only the tests that are named here, in one process.

## Faults that it found

| fault | shown by | now |
| --- | --- | --- |
| A resend was confirmed by a message that a killed router was taking back, and both copies then went. **Confirmed mail was lost** | `aResendIsNotConfirmedByAMessageThatIsBeingTakenBack` | Fixed |
| The first cure lost it too, if the old router was only cut off and came back | `aRouterThatComesBackDoesNotTakeBackWhatItsSuccessorReliesOn` | Fixed. That cure was read, and only its author ran it |
| Acknowledged mail was shown again if the one host that had said so fell silent | `anAckIsNotForgottenWhenItsOnlyWitnessFallsSilent` | Fixed |
| A move to hosts that knew the mailbox left it offline for ever | `aCopyFromBeforeTheMoveCanMoveAgain`, `oldMailMovesToHostsThatAnotherMachineHasUsed` | Fixed, but [it can now repeat mail](../bugs/second-move-repeats-mail.md) |
| Two `mail-hosts replace` and a `status` ousted two working hosts | Reading | Fixed, by reading |
| Migrating a newsroom whose roster had run out needed `--accept-loss` | `aRosterThatIsOutOfDateIsNotTakenForALoss` | Fixed. That cure was read, and not run |
| One old disk brought a deleted tip back after its date, and a colleague read it | `oneOldDiskDoesNotBringBackADeletedTipAfterItsDate` | [Partly fixed](../bugs/old-disk-revives-an-expired-tip.md) |
| A PDF whose link has two borders loses a cover | `orTheFirstOfTwoBorders` | [Open](../bugs/key-with-two-values-loses-a-cover.md) |
| Hosts keep a batch that came too late | Reading | [Open](../bugs/hosts-keep-a-late-batch.md) |

None was in the store's own rules of runs, catching up and quorums, which were read against the objections to its design. Every fault of mail was in what a client builds on them: a tombstone, a floor or an expiry
that acts later than its writer thinks. The store's fault search has no mailbox in it, so more of that kind are likely there.

**Not read:** the models, the store's own fault search, its transport and salvage, the source's session and the bridges. Of the newsroom's ported tests, five classes were read whole and ten only by their assertions.
`AdministrationTest`, the moved `MailStoreTest` and the search's regression stories were judged only by their authors' lists, and by a comparison of names and numbers.

## Changed tests

| tests | verdict |
| --- | --- |
| `RequestFloodTest.norThoseThatComeThroughOneEndpoint` | **Rightly replaced.** It tells the bug's story through real tunnels. With the throttle taken out, one of its two cases stores 0 of 50. With it, 40 and 100 flooding tunnels pass too. The old story, a flood from the endpoint's own address, is not cured and has no test |
| `GuardSetTest`, `DeadChoiceTest`, `RelayRolesTest` | As strict. A policy is passed where a setter was called |
| `NeighboursTest` | As strict. `HostedDestinations` holds fields that were in `AssembledRouter`, at which the search already stopped |
| `MemoryPlanTest`, `SharedMemoryTest`, `PingFloodTest` | As strict, or stricter. Two cases now cover only the smaller heap, which they covered before |
| `./check` | By reading, it runs every step that it did, and the store's tests and the linters too. A step with no mark of passing fails the run. Tests now run on the plain build, and the strict one is a step beside them |
| [Cleaning](changed-tests-cleaning.md) | **Were weaker than listed.** Four cases were judged by a drawing in which Poppler shows no cover, and one thin border lay within the tolerance. They are strict again, and pass. The listed loss, a key with two values, is a real leak |
| [Defaults](changed-tests-defaults.md) | As strict. Fewer tips are sent during faults, as the list says |
| [Mailboxes](changed-tests-mailboxes.md) | They keep their stories. **Weaker:** a salvaged copy need not keep its order; a damaged index now stops a mailbox that mended itself before; a failed step may fail acks that it has carried out |
| [Hosts and administrators](changed-tests-newsroom-hosts.md), [sources and desks](changed-tests-clients-on-the-store.md) | 89 tests are gone by name, nearly all with `adopt`, forks, permits, doubted hosts and the only host. The lists name about half of them only as groups. One unlisted loosening, in `DuplicatedHostTest`, is mended |
| | **Weaker:** `adoptRemovesAJournalistWhomTheOtherCopyGaveANewKey`; `norCanANewHostWithTheRosterInItsKey`, a fixed bug's test, has no successor; many tests of the warning of loss now pass through `--accept-loss`, which always warns |
| | **Stories of two hosts with one down are now told with three.** That is no port: a newsroom of two, which was the default, now closes while one is down |
| [The store and the newsroom's search](changed-tests-store.md) | The list is true, and marks what is weaker. Once two seats have had a break, no later false warning to a source can fail a seed |
| The router's checker | R30 is stricter, and the kind of each receipt is new. `mailbox_unavailable` is excused only by recorded faults, though generously: for 45 s after each |
| The end of its runs (`all_read`) | As strict about loss, with the same 60 s at most. But it was changed after [a run had failed](../bugs/hosted-mailbox-in-a-surge.md), and gives a slow reader more time. That failure stands until the hosts' mail has been accounted for |

Two more changes were read before they had landed:

- **The controller.** Its list is true. Two tests whose workload changed as they ceased to be expected to fail were run, in their new text, on the old code, and both failed there: 22 of 60 messages, and a transfer that timed out. So they show their cures.
  Weaker are `underOverloadAPeerThatHasJustStarted…`, by 4 s; two admission tests that can hardly fail now; and `moreNewStreams…`, which counts old backlog. `transfers-overtaken-by-congestion` is cured only where the sender throttled itself.
- **The newsroom's checker.** Its rows and its stories of hosts are as strict, but for T19 and for T54 with two hosts, which ask less and say so.

## Promises

- **Promise 1**, `stored` and `held`, and what it assumes of disks: true, and no weaker.
- **Promise 1**, a late batch on hosts: this was a weakening, worded as a limit. It is now called a bug.
- **Promise 4**, a mailbox may answer with a refusal: weaker on purpose, and said plainly. It also covers one copy that is still being checked, which hosts did not make necessary.

## Bugs that were called fixed

Each of the groups of wrong answers and floods names a test that exists. Only the flood's and the PDFs' were run. Of the store's, these need a word:

| bug | verdict |
| --- | --- |
| `large-mailbox-starts-late`, `large-host-starts-late` | True for a mailbox with hosts. One copy, and a host, are as slow as before, and now answer with a refusal meanwhile |
| `mailbox-one-copy`, `torn-mailbox-copy` | True with hosts. One copy keeps the first, and can have a gap after `salvage`, as their files say |
| `two-stories-fail-the-search` | **Not shown.** Neither was traced, and the seeds now draw other histories. What they exercised is gone |
| `only-host-waits-for-a-person` | Gone with newsrooms of one host. Its proof stands |
| `provisional-tip-released`, `unseen-tip-shown-last`, `unseen-reply-shown-last`, `empty-hosts-say-caught-up` | True of the tested story. Each file names a narrower case that remains |
| [`newcomer-cannot-erase-earlier-letters`](../bugs/newcomer-cannot-erase-earlier-letters.md) | **"No fix is possible" is not agreed.** The argument holds for a tip that nobody has been shown. A colleague's desk could still erase by itself the earlier replies, and the tips that it has shown. It stays open |
