# A name whose key was lost took any keys, and then refused its own

    Findings: new
    Status: fixed
    Test: DataDirectoryTest.aNameThatHasLostItsKeysTakesNoOthers
    Found by: a model testing operators' tools, at 63ac9f78

**How it showed.** After the wrong export was imported, a hosted mailbox opened under another address, with no mail and no warning. Its own export was refused.

**Cause.** The mark of a used name was an empty file, so there was nothing to compare with.

**Fix.** It holds a hash of the secret. Other keys are refused until `keys delete`.

**Cost.** A mark of an earlier release gets its hash only when the keys are next used.
