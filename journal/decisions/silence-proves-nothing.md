# No lookup gives a verdict

## The problem

`not_found` was a proof: six of a key's eight replicas had no record, and none had a reason to be unsure. It assumed that readers know where owners store, and that an owner which is online gets its renewals through. Neither always holds.
Each false denial had added a reason to be unsure, until there were eight, beside signed denials, common replicas and *lapsed*. [An honest checker](../bugs/checker-hid-pairs-and-denials.md) still found 83 false denials in 40 seeds. Callers took them for fact: pages said "not online", and libraries erased stored questions.

## The design

A lookup ends with a record or without one, and whoever still wants the record asks again. A message waits for as long as it can. The code `not_found` stays, so that programs go on working, and means that no record came.

A model's prototype ended every lookup after two empty answers. That found the record for 10 of 33 readers beside seven lying replicas, where all had. So two things differ here:

- **The first lookup still asks all eight replicas,** and so does one every 30 s, and each while the application keeps asking. Only the lookups between end after two answers.
- **A cache node watches a popular key at all replicas,** and not at one. One honest replica then ends the watch, so the cache node's *quiet* can be believed without signatures. A popular address that has stopped still costs a reader two requests, and none at the replicas. `DeadHotKeyTest` keeps its bounds.

## What a caller is told

The first version said `not_found` after 9 s of empty answers. A model that read it sent pings in place of messages, and left the trouble in place: seven of `FalseDenialTest`'s twelve cases then got `not_found` for an online address, and four of those had passed before. That weakened R36, so it was held back (`f53af4eb`).

| option | result |
| --- | --- |
| `not_found` after 9 s | It weakens R36, and a mistyped address takes 11 s |
| Always `timeout` | A mistyped address is never told from a broken network |
| **One bit in an empty answer** | R36 is as it was, and a mistyped address takes two lookups, under 2 s |

The bit says whether the floodfill would have the record, if its owner were publishing. **It decides only the word for a caller who has given up.** Nothing waits less or asks less because of it, so a wrong bit costs a message nothing.
`not_found` takes two lookups in a row with the bit from all replicas but one, where it took six of eight once. Anything less is `timeout`, with a hint that no record has come yet.

The bit needs most of the old grounds for doubt, since each was there for a case that must still not be `not_found`. They are now in three places: the key, `WarmUp`, and `Census`, which looks only at the table's size.
It replaces `MinorityDetector`, `ReturnCounter` and the changes around each key. Signed denials, their collector, the rule on common replicas and *lapsed* as a result of its own are gone.

Two cache nodes' word is now taken without signatures. So four hostile ones, if all are drawn, can have a person told `not_found`: one time in 10,000 if a tenth of the floodfills are hostile.

## How long to wait

`sim --explore --unlisted --seed 810000 --seeds 40`, once each. In the run with no limit, 204 streams got their first receipt though their first lookup had found nothing. A limit would have failed those that waited longer than it:

| patience | one lookup | 3 s | 9 s | 20 s | 30 s | the message's whole time |
| --- | --- | --- | --- | --- | --- | --- |
| streams to online addresses that it fails | 204 | 133 | 61 | 15 | 3 | 0 |

| built and run | quorums | 20 s | whole time |
| --- | --- | --- | --- |
| a message to an address that never existed fails after (mean) | 7.4 s | 23 s | 49 s |
| lookup requests | 168,317 | 139,843 | 202,803 |
| messages to routers' addresses that fail as `not_found` | 1,165 | 1,255 | 1,107 |
| all that fail, of about 65,300 | 14,595 | 14,443 | 14,486 |

The last row is mostly routers that the faults had killed, and its differences are within what other draws give. **Messages get their whole time,** since any limit fails some that could arrive, and promise 4 lets a restart take 45 s.
People who wait get 9 s, counted from the first empty answer, unless floodfills are sure: `ping`, `lookup`, `get`, SOCKS, SAM and its names. Calls to a group's hosts get 0.5 s, since the others can answer and the caller tries again.

Among many peers without a record, the pause between lookups grows by 50 ms for each, up to 27 s. So a long list of offline addresses costs one more brief lookup each. That was not measured with `--loads`.

## What it costs

- A message to an offline address fails after 52 s, where it took one or two if the address had been gone for over a minute. A ping takes two lookups, and not one.
- A person gets `timeout` in place of `not_found` a little more often: if two replicas are silent, or a 32nd of a large table has just come or gone.
- A fifth more lookup requests in those seeds, which have many dead addresses.
- Routers of earlier releases do not understand *quiet* as such, and their signed denials are no longer read.

## Wrong guesses

- Ending a lookup once most replicas had answered lost records that two late, honest replicas had. The silent ones are asked twice, as before.
- A stream that had met only timeouts for 50 s said `not_found` on the first answer of floodfills that had just come back.
- That two sure lookups in a row were enough for a person. One who asked 40 s after an owner's last renewal was still waiting when floodfills forgot the record, and got `not_found` for what had been a timeout. A doubt now lasts for the whole of that wait.
- In a jammed network (`regressions/93201064.json`), a repeated lookup waited behind first ones until its message failed, as `not_found` on an answer 42 s old. That is now a `timeout`.
- That asking the same eight again would be enough. After a partition, two of sixteen visitors got `not_found` while the record lay at the next eight. Each repeat now asks one of those.
- The checker first asked that a record be found if it had been there for the message's last 9 s. `regressions/9485.json` failed that, 13 s after a partition had ended. But nothing can be handed over in the last 7 s, so it now asks for 16.

The checker judges every sure lookup as it did, and failed messages besides. Of those it excuses, and counts, the ones whose target had no acknowledged record or whose sender was cut off. [Two](../bugs/not-found-in-a-partition.md) [bugs](../bugs/unrenewed-address-is-not-found.md) are therefore cured for messages only, and stay open.
