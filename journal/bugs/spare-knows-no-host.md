# A spare folder could not publish once all its hosts had been replaced

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Found by a tester of the operator's tools, on real processes. The stick is copied, both hosts are replaced, and the stick is lost. The copy's `publish` reached nobody, so there was no roster to adopt, and the newsroom could not be renewed.

**Cause.** `publish` asked only hosts that the folder's own rosters name.

**Fix.** `publish --invitation` also asks the hosts of a newer invitation. It is not signed, so nothing is believed but the roster that they show.

**Cost.** One more option.

**Rerun.** The tester's case on real processes, with the option added, and then `adopt` and `publish`.

**Attacked.** On real processes, with `--force` added: it still refused to replace the hosts' roster, and `adopt` and `publish` then worked. Nothing was found.
