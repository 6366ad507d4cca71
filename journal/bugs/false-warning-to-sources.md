# Sources were warned of a loss when hosts had restarted one at a time, or not at all

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** In an attack on [the source's warning](source-not-warned-of-lost-reply.md), against T16. A false warning lasts as long as its tip, and tells a source to write again. Each case has a test, which failed.

| case | cause | fix |
| --- | --- | --- |
| Two hosts restart in turn each night, for nine nights | A host kept 16 runs, which suits a desk's checkpoint, since that moves on | It keeps 256 |
| One host is slow when the tip is sealed, and the other later restarts | The checkpoint had only the other's run, and the slow host had noted only the run that it first copied | A host notes each later run too. What holds since an earlier run holds since a later one |
| Two of three hosts are slow when the tip is sealed | The checkpoint had no run for that pair | The source asks the host that answers which runs it saw last. A liar cannot name a run that has yet to begin |

**What no fix can change.** If two hosts are both *down* when a tip is sealed, its source is warned once they are back, as a desk is. Nothing tells that from two hosts which came back unseen, signed for a reply, and went back to their old disks.
The sentence says only that the servers cannot confirm that they ran without a break, which is true.

**Cost.** Up to 2 kB for each peer in a listing. One more round trip for a tip, when two hosts are silent. A host that restarts 256 times within one retention can still cause the warning.

**Rerun.** 1,000 new seeds of `lab newsroom` passed. On real processes, sources were warned when every disk went back, and when a dead host was removed beside an old disk, and not when disks or hosts were replaced one at a time.
The three cases above were not run there.
