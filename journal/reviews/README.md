# Reviews

Written by `scripts/journal-index`.

- [A newcomer looks for three places to change](a-newcomer-after-4498513b.md)
- [Where a second newcomer would make three changes](a-second-newcomer.md)
- [The review's attacks, repeated on the merged code](attacks-repeated.md)
- [The audit's plans, changes and runs](audit-runs.md)
- [The tests that changed after `4498513b`](changed-tests-after-4498513b.md)
- [Existing tests, models and rules that changed since 9300dcf1](changed-tests-after-9300dcf1.md)
- [The tests that changed after `b664abbb`](changed-tests-after-b664abbb.md)
- [The tests that changed after `bac96f4a`](changed-tests-after-bac96f4a.md)
- [Changed tests after bcc6e46f](changed-tests-after-bcc6e46f.md)
- [The tests that changed after ca6302b1](changed-tests-after-ca6302b1.md)
- [Changed tests after d85ab1c3](changed-tests-after-d85ab1c3.md)
- [Changed tests after ddc8b6ed](changed-tests-after-ddc8b6ed.md)
- [The tests that changed after f14d457b](changed-tests-after-f14d457b.md)
- [The tests that changed with the testers' later fixes](changed-tests-after-testers.md)
- [Tests changed for a busy address](changed-tests-busy-address.md)
- [Tests that changed when mat2 was replaced](changed-tests-cleaning.md)
- [The tests of sources and desks that changed with the store](changed-tests-clients-on-the-store.md)
- [Tests that changed with the congestion controller and the room for crowds](changed-tests-controller.md)
- [The daemon's tests that changed after `557cbaf4`](changed-tests-daemon.md)
- [Tests that changed with the safer defaults](changed-tests-defaults.md)
- [The desk's changed tests, checked by a second reader](changed-tests-desk.md)
- [Tests that changed with drops](changed-tests-drops.md)
- [Tests that changed with colleagues' erasures, and with writing to one host](changed-tests-erasure-and-one-host.md)
- [Tests changed with the cures for hosted mailboxes](changed-tests-hosted-mail.md)
- [Changed tests of hosts and sources, checked by someone else](changed-tests-hosts.md)
- [The tests that changed after `1e7b7c09`](changed-tests-last.md)
- [Tests that changed when mailboxes moved to the store](changed-tests-mailboxes.md)
- [Tests changed with the redesign of membership](changed-tests-membership.md)
- [The checkers that changed with `--abandon` and `--force`](changed-tests-moving-hosts.md)
- [Changed tests of hosts and administrators, after the move onto the store](changed-tests-newsroom-hosts.md)
- [Tests changed when places came to be counted](changed-tests-places.md)
- [The tests that changed with the work on relays](changed-tests-relay.md)
- [The changed tests of links and relays, checked by a second reader](changed-tests-relays.md)
- [Changed tests, checked by someone else](changed-tests-reviewed.md)
- [The tests that changed after `6d35a584`](changed-tests-second-reading.md)
- [Tests that changed for slots and invited readers](changed-tests-slots.md)
- [The changed tests of uploads, replies and cleaning, checked by a second reader](changed-tests-sources.md)
- [Tests that changed with the store's engine and the fault search](changed-tests-store.md)
- [Changed tests of streams, checked by someone else](changed-tests-streams.md)
- [Tests that changed with the cures for surges](changed-tests-surges.md)
- [Changed tests: time, floodfills and reachability](changed-tests-time.md)
- [Tests changed for a transfer's first seconds](changed-tests-transfer-start.md)
- [Tests that changed with fast transfers](changed-tests-transfers.md)
- [The tests of tunnels and guards that changed after `557cbaf4`](changed-tests-tunnels.md)
- [Tests changed with the bridges' recovery and the routers' upkeep](changed-tests-upkeep.md)
- [A second reading of the changes after `4aca819d`](changes-after-4aca819d.md)
- [Every change until `179b17f6`](changes-until-179b17f6.md)
- [The cheaper links, renewals and starts, used on real processes](cheaper-links-and-starts-on-real-processes.md)
- [Checks that had come to ask less, and what became of them](checks-restored.md)
- [Does each rule of congestion control have a test?](congestion-rules-tested.md)
- [The tests of the pages, defaults and input fail without their cures](cures-taken-out.md)
- [A first reader](first-reader.md)
- [Tests that could fail now and then](flaky-tests.md)
- [Another attempt to silence a router from one machine](floods-second-attempt.md)
- [A third attempt to stop or silence a router](floods-third-attempt.md)
- [Every guide, followed by a newcomer](guides-followed.md)
- [Internal reviews of the protocol and the newsroom](internal-reviews.md)
- [The last check of the promises after `4498513b`](last-check-after-4498513b.md)
- [The last check of the promises after `b664abbb`](last-check-after-b664abbb.md)
- [The last check of the promises after `bac96f4a`](last-check-after-bac96f4a.md)
- [Where the documents promise less than the brief](less-than-the-brief.md)
- [Mail, the libraries, the network file and the page, on real processes](mail-and-new-clients-on-real-processes.md)
- [Mail and the source's page, under bad disks, wrong clocks and liars](mail-and-the-page-under-bad-disks-and-liars.md)
- [A check of mail's promises after mail became facts](mail-as-facts-on-real-processes.md)
- [The newsroom's first checker, and its runs](newsroom-rounds.md)
- [A second reading of the harness, and of four disputed rows](one-harness-second-reading.md)
- [From four checkers to one harness](one-harness.md)
- [The promise checkers' special plans, and how their rules changed](promise-checkers.md)
- [Checks of every promise, on real processes](promise-checks.md)
- [The store's and the newsroom's searches, from seed 6300000](searches-from-6300000.md)
- [A second reader](second-reader.md)
- [A second reading of bridges, cleaning and the new parsers](second-reading-of-bridges-and-parsers.md)
- [A second reading of drops, sleep and the chat](second-reading-of-drops-and-chat.md)
- [A second reading of slots, private sites and the cures for overload](second-reading-of-slots.md)
- [A second reading of the congestion controller](second-reading-of-the-controller.md)
- [A second reading of the final commits](second-reading-of-the-final-commits.md)
- [A second reading of what two readings left, and of the last changes](second-reading-of-the-last-changes.md)
- [A second reading of the readers' own fixes](second-reading-of-the-readers-fixes.md)
- [A second reading of the store, its clients and the changed tests](second-reading-of-the-store.md)
- [What three testers checked at bac96f4a, and their leads](testers-leads-after-bac96f4a.md)
- [What seven testers and the fuzzer checked after ca6302b1, and their leads](testers-leads-after-ca6302b1.md)
- [What testers checked after f14d457b, and their leads](testers-leads-after-f14d457b.md)
- [Loosened tests, and other seeds](tests-on-other-seeds.md)
- [The fixes outside mail and cleaning, tried as a user](tried-as-a-user-after-4498513b.md)
- [Another try at unmasking with one machine](unmasking-again.md)
- [Upgrades from the releases, by hand and by test](upgrades-by-hand.md)
- [Promises that were weakened, and tests that were loosened, between 179b17f6 and bac96f4a](weakened-promises.md)
