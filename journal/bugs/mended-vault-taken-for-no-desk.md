# A desk that had only its mended vault was taken for no desk

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by the second reader of [the salvage without hard links](killed-salvage-without-links.md), on real processes, 2 times of 2. A desk was killed at the last rename, and `desk.db` was then removed by hand, as a power cut on FAT may do.
The next command said that there was no desk. By reading, a restore would have taken the folder once its journal was gone, and its first opening would have erased the mended vault.

**Cause.** An opening finishes such a rename, but the desk first looked for `desk.db` itself.

**Fix.** A mended copy counts as a desk, for an unlock and for `init` and `restore`. `aDeskWhoseMendedVaultHasYetToGetItsNameIsStillADesk` fails without that, and the reader's script now shows the tip.

**Cost.** None.
