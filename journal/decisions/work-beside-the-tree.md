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
| `a31564be` | `27d5c07b` | [The benchmark's start-up cache, trained as the shipped one is](resting-on-full-cores.md) | It makes a fault test easier, and in one run of four with it no router stayed up, for a reason that is not known |
| `f97a2853` | `353d3c74` | The switches with which rests between turns were measured | It is only for measuring |
| `21070b51` | `dde7843f` | Later switches for the same | It is only for measuring |
| `390463b3` | `600e9229` | Resting only from a longer wait for a core | It is only for measuring |
