# A newcomer looks for three places to change

Read at `57242e10` by a model that wrote none of the changes. It read only the README and [the architecture](../../docs/architecture.md), chose three changes, wrote down where each belongs, and then read the code. It made none of the changes, and ran nothing.

**The pages led to the right module all three times. Each time, the guess missed a class or file that the change needs.**

| change | the guess | what the code says |
| --- | --- | --- |
| A metric of refused tunnels, by reason | `TunnelAdmission`, `StatusReport` and `Metrics` | **Wrong in all three, but near.** The metric exists. `BuildRequestHandler.addCounters` counts by `BuildRefusal`. `StatusReport` and `Metrics` pass on every counter, so a new one touches neither |
| Clean one more kind of file | `Format`, a class beside it, and `text.properties` | **Half right.** `Format` has the signatures, and the cleaners are beside it. But `Cleaning.clean` chooses the cleaner, and the words are in `cleaning.properties` |
| An option for how often a desk looks for mail | `JournalistSession`, and a `DeskCommand` beside `Main` | **Right.** `CHECK_EVERY` gives the two to four minutes that the page states. The value must also pass through `DeskPages`, which makes the session, as the time until locking does |

## What misled

- For "how a kind of file is cleaned", the page named only `Format`, which cleans nothing. It now names `Cleaning` first.
- For the words on a source's page, it names `text.properties` and the templates. What is said about a file's cleaning is in `cleaning.properties`.
- For what the metrics show, it names the three classes that print. It does not say that a counter is kept where the event happens, and reaches them by itself.
- It names no class for the desk's pages as a whole, which is `DeskPages`.

## The names

**Every class and method that the architecture names exists**, and is in the package that it gives, if it gives one. A script compared each name with the sources. That shows that they exist, and not that each does what its row says.

Two names belong to two classes each. `PendingAcks` is in `core.stream.receive` and in `chat`, and `Planner` is in `mail.facts` and in `lab.scenario`. The page means the first of each, as its context shows.

## Again, at `fe39cb7e`

Another model did the same. **It found the right module and package each time, and the right class once.**

| change | the guess | what the code says |
| --- | --- | --- |
| How often an idle link sends a keepalive | `core.link.Link` | `Liveness`, which the page did not name |
| A SOCKS reply for a failed lookup | `daemon.socks.SocksConnection` | `Visitor` and `SocksReply`. The page had no row for SOCKS, SAM or sites, so the package was a guess from its likely name |
| A cap on the size of a drop's letter | `DropPolicy`, in `mail` | Right |

It checked by the files' names and one file's head. The page also said nothing of where the browser's page cleans pictures. `8e72cddb` added rows for these.
