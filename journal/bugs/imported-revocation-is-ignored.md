# An imported revocation was ignored by a machine that had renewed that reader's invitation

    Findings: new
    Status: fixed
    Test: ReaderFileTest.alsoIfThisMachineHasRenewedIt
    Found by: a model testing clients and connectors, at ca6302b1

**Cause.** A list counted each name's revocations. Two machines that had each revoked once took them for the same one.

**Fix.** A revocation's mark now names the invitation that it ended, and an invitation ends if its list has missed any mark of its name. `keys import` lists the readers that remain.

**What lost.** A random mark for each revocation. Whoever revokes a lost invitation on every machine, and then gives a new one, would see that end at the first import. So an invitation that replaced the very one that was revoked stays: the lists are the same in both cases.
