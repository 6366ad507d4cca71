# A spare folder that had outnumbered a removal under version 2 brought the journalist back

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by the author of [the cure for unlisted removals](spare-undoes-unlisted-removal.md), by reading. The author of this cure found a sibling: `adopt` forgot the removals that its own folder had made under version 2, if the other copy's number was as high.

**Cause.** A lower roster of version 2 that lacks Ben may have removed him, or be an ancestor from before he was hired. The winner did not say when that was.

**Fix.** The folder keeps its earlier rosters, so the next one that it signs lists the hirings that they did not, each with its number and a time of 0. Every ancestor from that number on names the journalist, so a roster that does not is a fork, and the removal holds.
`--abandon` and `--force` refuse a roster that was signed without that list. `adopt` reads its own removals of journalists and hosts from its earlier rosters.

**An option that lost.** Naming each ancestor by its hash needs a new format, and shows only *that* a roster is a fork. The hirings are needed anyway, to tell what it changed.

**Cost.** 45 bytes for each such journalist. Someone whom only the spare's side hired can be taken to be removed, as before. After an upgrade, the first forced publication needs a newly signed roster.

**A test that changed.** `aRemovalOutlastsACopyThatOutnumberedItUnderVersion2` had the same bytes as its twin, so no program could pass both. It has moved from `ForksTest` to `AdministrationTest`, where a real folder signs the winner, and so has a copy of the twin.

**Rerun.** Those tests, which fail without the cure. [First hosts](version-2-first-host-outnumbered.md) were mended later, and [other hosts remain](version-2-forks-unseen.md).

**Attacked.** By a second reader, on real processes, with folders that a program of version 2 had written. The spare was refused until it had renewed, and after it was forced the next tip was not sealed to Ben. The moved test is as strict as before.
By reading: `adopt` does not list the other side's hirings, so `--abandon` may ask for a renewal after it.
