# A host that a spare folder had added hid the loss of confirmed tips

    Findings: new
    Status: fixed
    Test: LossWarningTest

**How it showed.** Found by a tester of the operator's tools, on real processes. A spare folder added a host before `adopt`. That host and one which the spare had never known confirmed a tip, and both lost their disks. Neither the desk nor an earlier source was warned, which breaks T15.

**Cause.** A pair of hosts needs no history if one was added after the other had left. That was read from the roster in the added host's key, and a key from a spare also lacks hosts that have not left at all.

**Fix.** The present roster must agree: it does not name the other host, nor list its removal after the addition, by number or by time. Two of the three tests failed before. The tester's two stories now end with a warning, and 600 seeds of the search pass.

**Cost.** A reader whose checkpoint is older than such a host can be warned of a loss that did not happen: if the spare added it under a lower number than that under which the other copy removed a host. The two never met, and the numbers do not show it.
So too if the removal bears a later time than the addition, as when the signer's clock was set back in between.

**Attacked.** The first cure compared only the rosters' numbers, and its second reader broke it on real processes. After the same loss, the other copy of the folder removed the host that the spare had never known, and only then adopted.
That removal kept a number no higher than the addition's, and nobody was warned. With `adopt` first, both were. The times are now compared too, and `evenIfAnotherCopyRemovedItUnderALowerNumber` failed before.
The story now ends with both warnings, and a host that is added after another has left raises none. A removal that was signed before the addition, and published after it, [remains open](late-published-removal-hides-a-loss.md).
