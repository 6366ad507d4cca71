# Work that is in the history, but not in the tree

**The problem.** Some work is too unfinished to ship, and too useful to lose. Each line below was merged with `git merge -s ours`, so its commits are kept and the tree has none of it.

To take one up, apply its difference from its base: `git diff --binary BASE TIP | git apply --3way`. A plain merge does nothing, since its commits count as merged.

| tip | base | what it is | why it is not in the tree |
| --- | --- | --- | --- |
| `ba5998e4` | `791a129a` | [Three more cuts of work under load](doing-less-on-full-cores.md) | One seed of `large-run` failed no message, but another failed 823 and broke promise 4 |
| `7aa6aa0e` | `ff2d10b5` | The switches with which the storm's changes and smaller pools were measured | It is only for measuring |
| `c8334b77` | `07e983e3` | The first version of `Load`, on which two real storms ran | The tree has a later one |
