# No lookup gives a verdict

## The problem

`not_found` was a proof: six of a key's eight replicas had no record, and none had a reason to be unsure. It assumed that readers know where owners store, and that an owner which is online gets its renewals through. Neither always holds.
Each false denial had added a reason to be unsure, until there were eight, beside signed denials, common replicas and *lapsed*. [An honest checker](../bugs/checker-hid-pairs-and-denials.md) still found 83 false denials in 40 seeds. Callers took them for fact: pages said "not online", and libraries erased stored questions.

## The design

A lookup ends with a record or without one, and whoever still wants the record asks again. A message waits for as long as it can. The code `not_found` stays, so that programs go on working, and means that no record came.

A model's prototype ended every lookup after two empty answers. That found the record for 10 of 33 readers beside seven lying replicas, where all had. So two things differ here:

- **The first lookup still asks all eight replicas,** and so does one every 30 s, and each while the application keeps asking. Only the lookups between end after two answers.
- **A cache node watches a popular key at all replicas,** and not at one. One honest replica then ends the watch, so the cache node's *quiet* can be believed without signatures. A popular address that has stopped still costs a reader two requests, and none at the replicas. `DeadHotKeyTest` keeps its bounds.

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
People who wait get 9 s, counted from the first empty answer: `ping`, `lookup`, `get`, SOCKS, SAM and its names. Calls to a group's hosts get 0.5 s, since the others can answer and the caller tries again.

Among many peers without a record, the pause between lookups grows by 50 ms for each, up to 27 s. So a long list of offline addresses costs one more brief lookup each. That was not measured with `--loads`.

## What it costs

- A message to an offline address fails after 52 s, and a ping after about 11, where both took one or two if it had been gone for over a minute.
- **A person who waits is now told `not_found` in cases that were timeouts, or waits:** whenever an online owner has no fresh record for 9 s, as during a slow restart. The hints and pages say that the address may be cut off or overloaded.
- A fifth more lookup requests in those seeds, which have many dead addresses.
- Routers of earlier releases do not understand *quiet* as such, and their signed denials are no longer read.

## Wrong guesses

- Ending a lookup once most replicas had answered lost records that two late, honest replicas had. The silent ones are asked twice, as before.
- A stream that had met only timeouts for 50 s said `not_found` on the first answer of floodfills that had just come back. It now takes 9 s of such answers.
- In a jammed network (`regressions/93201064.json`), a repeated lookup waited behind first ones until its message failed, as `not_found` on an answer 42 s old. That is now a `timeout`.
- That asking the same eight again would be enough. After a partition, two of sixteen visitors got `not_found` while the record lay at the next eight. Each repeat now asks one of those.
- The checker first asked that a record be found if it had been there for the message's last 9 s. `regressions/9485.json` failed that, 13 s after a partition had ended. But nothing can be handed over in the last 7 s, so it now asks for 16.

The checker no longer judges single lookups, which claim nothing. It excuses, and counts, messages whose target had no acknowledged record or whose sender was cut off.
