# `share` did not ask about a file that it cannot clean

    Status: fixed
    Test: SharedPathsTest.aFileThatCannotBeCleanedGoesOnlyIfItsOwnerAgrees
    Found by: a model testing b664abbb

**How it showed.** One `.tar.gz` or `.rtf` ended the share, despite `--allow-hidden`. The guide said that it asks.

**Cause.** It followed `tip`, which asks only where something can be checked. The only way out was `--keep-metadata`, which stops the cleaning of all files.

**Fix.** It says why the file cannot be cleaned, and asks whether to send the original.

**Cost.** For `share`, `--allow-hidden FILE` now covers that too, [for kinds that are never cleaned](killed-cleaner-sends-the-original.md). `tip` and the chat still refuse.
