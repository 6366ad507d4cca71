# A token that a full disk had refused was never saved

    Findings: new
    Status: fixed
    Test: HostedMailTest.aTokenThatTheDiskHasRefusedIsSavedLater
    Found by: a model testing stored mail, at ca6302b1

`open` succeeded, and room was made. After a restart the mailbox was gone, or had its revoked token. Its mail stayed at the hosts.

**Cause.** Each run tried once, and only logged the failure.

**Fix.** It tries every ten seconds, and `status` warns meanwhile. To refuse the `open` would keep mail from being read on a full disk.
Only an `open` that turns `publish` off now fails if that cannot be saved, since the next start would publish the mailbox.
