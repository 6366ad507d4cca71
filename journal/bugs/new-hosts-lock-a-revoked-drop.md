# A new host charges a drop's letters to nobody, so a revoked token cannot read them

    Findings: new
    Status: fixed
    Test: FullHostsTest.aNewHostChargesADropsLettersToItsToken
    Found by: a model testing b664abbb

**How it showed.** All hosts were replaced, and a token was revoked. `mail-hosts status` said that its drop held nothing, and its owner could not read it to the end.

**Cause.** A letter is charged to the token in its drop's registration. A host copies in the order of expiry, so the letters came first. A revoked tenant may write only in proportion to the mail that it is charged for.

**Cure.** A host that finds a difference copies the registrations first.

**What it costs.** One more round trip in such a comparison. Letters that b664abbb has copied stay charged to nobody, and so do those from a host of that release.
