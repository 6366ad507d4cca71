# Sorting a refused change

**The problem.** 08bfa1ed followed bac96f4a, and CI refused it. It mixed some thirty bug fixes with speed work, and had the only record of [the run of 40,000 routers](../measurements/forty-thousand-real.md).
Only its tree survived, so the commits between the two that other entries name (42c14851, 96b8e96e and others) cannot be checked out. That tree is commit 3fd9f7bd, merged with `-s ours`.

| option | |
| --- | --- |
| Take all of it | Much of it makes routers retry and rebuild sooner, which is the wrong way for a network that [collapses](../bugs/collapse-on-full-cores.md). It also calls into the JVM's internals |
| Take none | Known losses and leaks would be found and mended twice |
| **Take each change that a bug's entry names, with its test** | Chosen |

**Taken:** the journal; the fixes to cleaning, the chat, bridges, invitations, pasted cards and oversized files; the thief's alarm; the cost of short ids; the table on a slow line; the guards of a new network; promoted relays;
the bound on a turn's reading; the stricter judges of backlogs and of slots; the plans `upgrade` and `full-hosts`; the fuzzers' new targets; and the samples of old formats.
Its changes to the mailbox layer and to catching up were weighed with the later work on those.

**Left out:** the compiler on demand; streams that borrow heap, and the ceiling on renewals; a transfer's first seconds; a source's quicker start; hurried repairs and quicker lookups; cheaper calls for sleeping devices; and the load tools that measured them.

**Cost.** Figures that the journal gives for commits between the two were measured with the speed work in, and do not describe the tree.
