# Work that is in the history, but not in the tree

**The problem.** Some work is too unfinished to ship, and too useful to lose. Each line below was merged with `git merge -s ours`, so its commits are kept and the tree has none of it.

To take one up, apply its difference from its base: `git diff --binary BASE TIP | git apply --3way`. A plain merge does nothing, since its commits count as merged.

| tip | base | what it is | why it is not in the tree |
| --- | --- | --- | --- |
| `ba5998e4` | `791a129a` | [Three more cuts of work under load](doing-less-on-full-cores.md) | One seed of `large-run` failed no message, but another failed 823 and broke promise 4 |
| `7aa6aa0e` | `ff2d10b5` | The switches with which the storm's changes and smaller pools were measured | It is only for measuring |
| `c8334b77` | `07e983e3` | The first version of `Load`, on which two real storms ran | The tree has a later one |
| `cf90eaed` | `353d3c74` | [Fifteen tunnels a router](how-many-tunnels.md) | It keeps the quicker of two paths, and paths may not be chosen by latency. `outage` is 37% to 49% slower |
| `6573b075` | `2904b46a` | The first cure for the order after a resend | The tree has a later one |
| `a31564be` | `27d5c07b` | [The benchmark's start-up cache, trained as the shipped one is](resting-on-full-cores.md) | The benchmark now uses the shipped cache itself |
| `f97a2853` | `353d3c74` | The switches with which rests between turns were measured | It is only for measuring |
| `21070b51` | `dde7843f` | Later switches for the same | It is only for measuring |
| `390463b3` | `600e9229` | Resting only from a longer wait for a core | It is only for measuring |
| `fbff2dc0` | `7afd1a6b` | **Long messages in one paced flight, with parity.** Its `journal/decisions/long-messages.md` has the figures and the next steps | It meets the simulated aims up to 1 MiB. But `outage`'s p99 was worse on three seeds of four, one seed of `--loads` newly fails, and most of the lab's tests have not run on it |
| `a67a4ed8` | `fe39cb7e` | The designs for long messages, each behind a switch | It is only for measuring |
| `94137b4b` | `0009c153` | The draft for long messages that was timed on real processes | `fbff2dc0` is later |
| `536f22b1` | `8ab7891f` | A later draft of the same | `fbff2dc0` is later |
| `fcfe74d8` | `bb31d4ed` | [One pause for all new streams that a peer turns away](one-admission.md), in place of `SessionInitPacer`'s | `crowd` and the lab's tests have not run on it |
| `d8c86872` | `0009c153` | [Spreading a surge's trials](one-admission.md) | It lost |
| `c75a8693` | `4b3a9708` | [A way round the uplink's fair queues](flat-path.md) | It lost |
| `22f4f77f` | `4b3a9708` | [Loading a link's objects together](flat-path.md) | It lost |
| `8b40d32d` | `4b3a9708` | Counting CPU by the kind of turn | It is only for measuring |
| `2cd38528` | `fe39cb7e` | The switches with which [fewer wake-ups](fewer-wake-ups.md) were measured | It is only for measuring |
| `e993d6bc` | `743daefe` | The same, for quicker repairs | It is only for measuring |
| `0803aaa6` | `0009c153` | Scripts that measured [a start](a-cheaper-start.md) | It is only for measuring |
| `73701a0b` | `1ca0d919` | A profile of the starts in a storm | It is only for measuring |
| `652b93e9` | `deecd76e` | [A longer first timeout, and fewer acks of gaps](what-links-can-save.md) | `outage` was worse on three seeds of three |
| `1d4265c9` | `3b1600ef` | Counting packets and wake-ups by kind, with switches for acks and keepalives | It is only for measuring |
| `f52fc913` | `76cc843e` | [Keeping reflectors open without a wake-up](what-links-can-save.md) | It saves 2.5% of the wake-ups, but a case of `SharedCoresTest` fails with it |
| `f53af4eb` | `4e819863` | [Lookups without verdicts](silence-proves-nothing.md), with no bit in an empty answer | People who wait could be told `not_found` of an online address. The tree has a later version |
| `7f9f2443` | `f53af4eb` | **[Records or addresses](records-or-addresses.md),** on top of that | The floodfills' load is not brought back, and only one test has run |
