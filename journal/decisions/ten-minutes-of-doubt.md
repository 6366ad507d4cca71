# A floodfill doubts an absence for ten minutes

## The problem

R36 says that `not_found` is never said of an address that has been online for 30 s. A floodfill was sure of a key's absence a minute after its last renewal, unless its table had shrunk.

- In [a rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-second), 19,231 lookups denied an address whose router was running, nearly all while its machine was starved.
- A table of thousands [shrinks too slowly](../bugs/dead-floodfills-leave-slowly.md) to show a partition within that minute, and a small cut never shows.
- `sim --explore --unlisted` failed 2 of 60 new seeds by it (4850016 and 4850044), and `--ranges` failed seed 84013.

## The options

| option | why, or why not |
| --- | --- |
| A smaller margin for a large table, such as half the root of its size | It sees a large cut about 14 s sooner, by arithmetic, and helps no starved owner. Not built |
| Doubt when many links fail, or many records lapse | Both need a threshold that ordinary churn, or midnight, crosses. They help no starved owner either. Not built |
| An owner says goodbye, and all else is doubted | A new message, which tells floodfills the second at which an owner left. Not built |
| **Remember each key for ten minutes** | It needs no view of the network. It also covers a record that was evicted, so that rule is gone |

Ten minutes is what `Census` already gives floodfills that vanish. A floodfill keeps eight bytes of each key, for at most 32,768, and is sure of none while it has that many.

## What it costs

- For ten minutes after an address was last online, and not one, `ping`, `lookup`, `get` and a browser take about 10 s and say `timeout`, and a message fails as `timeout`. A mistyped address, or one that left earlier, is still `not_found` in two seconds.
- Whoever knows an address learns from one lookup whether it was online in the last ten minutes. That took ten lookups.
- 55 new junk keys a second keep a floodfill in doubt, where it took about 140.

Any limit leaves a case beyond it, and the search's runs are shorter than this one, so they can no longer show the rest. `FalseDenialTest` does.
