# `newsroom page` printed an invitation to removed hosts

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by a tester of the operator's tools, by reading. After `adopt`, the page had the spare's old invitation, whose hosts may all be gone or seized. So it had after `remove-host` without `invite`.

**Cause.** The page is made from the file `invitation`, which only `invite` writes.

**Fix.** `page` refuses an invitation that names a host which the roster lacks, and the guide's steps for a spare end with `invite`. It does not write one itself, since that would not work until the roster is published. `noPageIsWrittenWithAnInvitationToARemovedHost` failed before. It costs nothing.

**Attacked.** Only read. Nothing was found.
