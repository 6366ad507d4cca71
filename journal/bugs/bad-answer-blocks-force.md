# A hostile host could block `publish --force` while the others had only their keys

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Found by the newsroom's fault search, in seed 11102764. Of two hosts one is hostile, and the other was added later and comes back with an empty disk. Nobody could read or write,
and every `publish` ended with "gave something that the newsroom has not signed", even the one that removed the hostile host with `--force`.

**Cause.** A host that has only its key says that it is catching up until it is given a roster. `publish` went on only if that was the reason reported for the whole survey. An unreadable answer, or "not allowed", is reported in preference.

**Fix.** The survey notes for itself whether any host said that it is catching up. `soCanOneThatSpoilsEveryAnswerWhileTheOtherHasOnlyItsKey` tries both answers.

**A sibling,** found by the author while attacking that. `--abandon` took a host whose answers it could not read, such as one of another version, for a silent one, and dropped it with its mail. It now counts as running: `abandoningDoesNotDropAHostOfAnotherVersion`.

**Cost.** In this state a plain `publish` waits two minutes, and then speaks of hosts that are catching up and not of the bad answer. Removing a host whose answers cannot be read needs `--force`.

**Rerun.** The seed passes.

**Attacked.** A second reader read the change and found nothing. No host on real processes was made to spoil its answers. `publish --force` did reach two and three real hosts that had only their keys.
