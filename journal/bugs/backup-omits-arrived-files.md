# A backup left out files that had arrived before a larger one

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by a tester of the operator's tools, on real processes. A download stopped after a tip's small file and before its large one, and a colleague deleted the thread. The desk could save the small file, but a desk restored from its backup could not.

**Cause.** A letter's files are one item, and `Backup` took only whole items.

**Fix.** It takes all that is in the desk's folder of attachments: partial and damaged items, and those whose letter is damaged. `aBackupHasTheFilesThatArrivedBeforeADownloadStopped` shows it.

**Also.** The tester read in the code that a backup needs room on the desk's own disk, and that its error then named the target. The error now names the desk's folder (`aBackupThatFailsInTheDesksFolderNamesThatFolder`), and the guide says that the room is needed. The copy of the vault stays there, since only there can the next unlock erase what a killed backup has left.

**Cost.** A backup is larger by the partial files. An older program restores it without them.

**Attacked.** A second reader ran the first case again on real processes, and read the change. Nothing was found.
