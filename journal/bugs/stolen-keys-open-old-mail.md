# A stolen key or disk opens what was kept under it

    Findings: K48
    Status: not a bug
    Test: none; these are limits of the design, which the threat model states
    Found by: a model reading the documents and the journal, at bac96f4a

No promise covers these, and each cure is a new feature or gives up something that is promised.

| limit | why no default can mend it | the feature that would |
| --- | --- | --- |
| Hosted mail and drops have no forward secrecy against a host | The owner must be able to read on a new machine with only the keys and the token. So those open every waiting letter, and so any copy that a host made while it waited | Random keys split among the hosts, which must mend each other's shares. [Five designs are compared](../decisions/drops.md#why-the-key-does-not-rotate) |
| A router's keys and one-copy mail are not encrypted | Promise 4 has a router come back in 45 s with nobody there. Whatever it needs for that is on its machine | Keys sealed to a TPM, which an encrypted disk already offers |
| `chat.db` is not encrypted | A key on the same disk protects nothing | A passphrase at each start, and a vault as a desk has |
| A stolen host key ousts its host | A host that has lost its disk has only that file too, so the two cannot be told apart | An administrator's signature for each new disk. A group would then wait for that person after each loss |
| The file `roster` opens hosts that wait for lost disks | It is how `newsroom publish` shows its right on a machine without the root key. Readers are warned when it is used so | A separate order that the root key signs, offline |

[Exported keys](secrets-in-arguments-and-exports.md) needed no such feature, and now get a passphrase.

**A second model, reading it at 15300e78, agrees that these are limits, and not bugs.** Each needs a stolen key or disk, and breaks no promise. That is not to say that nothing can be done: each feature in the table would work, at its cost.
