# A key that could not be deleted made a mailbox confirm a new message and drop it

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by the second reader of the cure for [keys that could not expire](full-disk-cannot-expire-keys.md), on real processes. A sender used a key again after 20 days, while another program had filled the mailbox's disk.
The new message was `delivered` and never stored. So was its repeat once there was room.

**Cause.** That cure goes on when the sweep fails, and tries again an hour later. It took old keys for harmless, but the lookup did not ask a key's age.

**Fix.** The lookup ignores a key that has expired, and the new one replaces it. `aKeyThatCouldNotExpireDoesNotSwallowANewMessage` failed before. It costs nothing.

**Rerun.** On real processes, it no longer shows.

**Attacked.** The script passes on a real full disk. By reading, the lookup and the sweep go by the same clock and the same age, so no key is ignored that the sweep would have kept. Nothing was found.
