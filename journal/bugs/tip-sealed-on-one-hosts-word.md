# With consent, a tip was sealed on one host's word, even to a journalist who had left

    Findings: K21, K70
    Status: fixed
    Test: FewHostsTest.noTipIsSealedToAJournalistWhoseRemovalWasConfirmed; OneHostTest; verify/harness/run newsroom --only two_hosts_one_down_one_restarted,a_source_consents_to_an_old_roster

**Found by** the harness at 8aa87bd4, with seed 52103, and again at ccc01354 with 52202. A model that audited the closed verdicts at b664abbb reopened it.

**How it showed.** Ben was removed, one of two hosts was killed, and the other came back with a disk from before. A source who consented was told "only these people can open it: Ada, Ben".
The honest host never gave Ben the tip, so he needed a host's help, or its disk.

**Cause.** [A decision](../decisions/writing-to-one-host.md) let a source consent to a roster that one host shows. The source's program gets the same bytes from a host with an old disk as from one where Ben was never removed.
So it seals to Ben in both cases, or sends nothing in both. No design that sends avoids it:

| option | why it is no cure |
| --- | --- |
| Say who may have left | Nothing that the source can reach knows |
| Let the source leave readers out | They would have to know of the removal from elsewhere |
| Seal each slot again to the silent hosts | The tip is unreadable until that host is back, and for good if it is replaced |
| A peer's recent signature on the roster | A lone host has one only in the first minutes of an outage |

**Cure.** Nothing is sealed unless two hosts show the roster, whatever the source agrees to. The page has no box to tick then, and says to come back later. So no single fault, whether an old disk or a liar, brings a journalist back.

It was built once before, in "Seal no tip on one host's word, even with consent", and taken back, because `--send-unchecked` had been released. It was then closed twice as a risk to which the source consents. But consent to a warning is not a fix.
A new disk counts as the second beside a host that serves. Leaving that out was tried first, but a newsroom whose second host is dead could then not reopen by adding a third, which T19 promises.

**What it costs.** No tip can be sent while one of two hosts is down, or two of three. The search's stories have up to three faults at once. When they were counted for that decision, 37% of tips could not be sent with two hosts under this rule, against 8%, and 17% against 5% with three.
That was not counted again. A source who cannot come back loses the tip. A newsroom of two hosts should add a third. A script's `--send-unchecked` no longer sends then.

**What remains** takes two faults, with the third host down: [two old disks, or an old disk and a liar](two-old-disks-name-a-removed-journalist.md).
