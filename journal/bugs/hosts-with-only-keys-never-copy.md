# A running host could not be removed once all hosts had nothing but their keys

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Found by the newsroom's fault search, in seed 11104360. All the first hosts have been replaced. Their successors lose their disks, and the removal of one is signed before any is given a roster.
`publish --abandon` then always said to keep every host running, since "they go on copying meanwhile". They did not, and nobody could read or write. Only `--force` helped, which was advised for a host in other hands.

**Cause.** An added host shows no roster until it is given one, and its key may not name the others. `publish` gave out no roster until the leaving host had been copied, and it chose a step in between only from a roster in use.

**Fix.** If no host has shown a roster for two minutes, `--abandon` first publishes the newest one that still names the running hosts which are to leave. They are then removed as usual, after the others have copied them: `hostsThatHaveOnlyTheirKeysAreGivenARosterUnderWhichTheyCanCopy`.

That step may name no other host or journalist who has been removed. If there is no such roster, the refusal now says to use `--force` and to keep the removed host running, which forwards its mail. `butNoneThatNamesAJournalistWhoHasLeft` shows that this loses nothing.

**Cost.** A host that was removed earlier and still runs is named again until the next step, or until `--force` if it lets nobody catch up. It could already give such hosts an old roster by itself.
The step is also taken if the present hosts are merely down, and only a removed host with an empty disk answers. Then only that host gets it.

**Rerun.** The seed passes.

**Attacked.** By a second reader, on real processes. With two empty disks, `--abandon` removed a running host in about 145 s, twice. A tip that only the leaving host had was kept, though that case needed no first step.
A host that had been removed earlier was named again and removed by the same command. When it stopped in between, the command failed, and a second one removed it.
With the present hosts down, the command failed after 189 s, and wrongly said that the hosts go on copying. The removed host took no tip, and learned of its removal again when they were back. No mail was lost. No real host was hostile, and none had signed for a tip with only its key.
