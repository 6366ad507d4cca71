# `adopt` signed a roster that `publish` refused for good

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by a tester of [the partial cure for version 2's removals](version-2-forks-unseen.md), on real processes. Under 550eb3a8 a folder signed a move from hosts 1 and 2 to hosts 3 and 4.
A spare from the first day ran the newsroom instead, and after the upgrade the first folder adopted its roster. With all four hosts up, `publish` refused, and the new hosts copied nothing. `--force` would have left all mail behind.

**Cause.** The merge had begun to infer hosts' removals, and `adopt` put them all into one roster with the additions. `publish` needs a roster for each step.

**Fix.** `adopt` takes in the new hosts first, and then signs one roster for each inferred removal.

**Cost.** None. **Rerun.** That story, on real processes. `adoptRemovesOneAtATimeTheFirstHostsThatVersion2Removed` failed before.

**Attacked.** A harder story ran once, on real processes. Under 550eb3a8 a folder signed a move from three hosts to two new ones, with additions and removals in turn. After the upgrade it adopted the spare's roster.
The first `publish` succeeded, both new hosts had the tip's file, and the desk showed the tip. The merge was only read for rosters with forks, and neither a full list of hosts nor a silent host was tried. Nothing was found.
