# `adopt` kept a removed journalist who had been given a new desk

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 2 times of 2. The stick replaced Ben's desk, and was lost. The spare removed Ben, adopted and published. The next tip was sealed to Ben.

**Cause.** The command takes a name, but a removal is listed by key, and the spare knew only the old key.

**Fix.** `adopt` also removes whoever has the name of a journalist whose removal only its own folder lists, unless that folder names the same key. It says whom it has removed. `adoptRemovesAJournalistWhomTheOtherCopyGaveANewKey` failed before.

**Cost.** A namesake whom the other copy hired is removed too, and must be added again. So is a new desk, if the other roster has forgotten an earlier replacement that both copies knew of.

**Rerun.** On real processes, the next tip is sealed to Ada alone.

**Attacked.** The case was rerun on real processes, and held. Adopting twice, a new desk in both copies and hiring the same key again were only read. Nothing was found.
