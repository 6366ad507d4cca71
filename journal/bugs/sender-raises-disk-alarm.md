# A stranger's files made a desk warn of its own disk

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by the second reader of [the cure for damage on a desk](desk-damage-never-fetched-again.md), on real processes with an altered source. Its files matched their hashes, and did not decrypt. Each backup and each `desk read` said "Check this computer’s disk", and the next check fetched the files again. That broke T16, and would have hidden a real alarm.

**Cause.** A chunk was checked against the manifest when it came, and decrypted only when it was read. By then nothing showed whose fault a failure was.

**Fix.** A download decrypts each chunk before it keeps it. If one fails, the journalist is told once that the files are lost or were never sent. `filesThatTheirSenderSpoiledRaiseNoAlarmAboutTheDisk` failed before.

**Cost.** Each chunk is decrypted once more; that was not timed. Each check asks again for a few chunks of such files, until they expire or are deleted.

**Rerun.** The same altered source, on real processes.

**Attacked.** A second reader ran the altered source again on real processes: no alarm, and no chunk kept. By reading only: an item's name and its chunks' key come from one secret, so a letter with a wrong key cannot make another's files seem lost. Nothing was found.
