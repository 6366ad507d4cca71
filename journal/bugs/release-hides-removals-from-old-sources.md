# After a release, sources of bac96f4a saw no later removal

    Findings: new
    Status: fixed
    Test: ReleaseRecordTest
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** After `renew --release-overdue` and a removal, the released `tip send` warned that the list could not be checked, and with consent sealed a tip to the journalist who had left.

**Cause.** A release was listed with the rest of the roster. The released program takes an unknown entry for a forgery, and reads no further.

**Fix.** Releases have a box of their own, which only `publish` lists. Hosts must still all be upgraded before the first. It costs nothing.
