# A file that was written after it was listed as empty arrived empty

    Status: fixed
    Test: ShareTest.soDoesOneThatWasEmpty
    Found by: a model testing b664abbb

**How it showed.** Neither end heard of the change. Any other changed file ends the share.

**Cause.** A change is found when a file is read, and no byte of an empty one ever is.

**Fix.** The sender checks its empty files before it lists them to a receiver.

**Cost.** None.
