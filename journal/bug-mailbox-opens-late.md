# A mailbox that was taking mail refused its reader

    Findings: new
    Status: open
    Test: verify/promises/router/record

When routers are starved of CPU, `open` can refuse a mailbox's reader with `not_ready`, although the mailbox is taking mail. No mail is lost, and the reader gets it when it tries again.

**How it showed.** Row R16, in the plan `one-core`, on seed 7105 at 344f737d. It did not show on seed 7103. The mailbox's router had not restarted, but half of the others had.
A reader waited from 72 s to 127 s, and was told "The router has no working tunnels yet". The mailbox confirmed nine messages at 105 s, and a lookup found it at 122 s. A second `open` succeeded at 131 s.

**Cause**, read from the code and not traced. `MailboxBinding` answers `open` only once `HostedDestination.isReady`, which needs a publication that was acknowledged lately.
In the overload, that router's `status` showed half of its destinations as not ready, though they had tunnels each way. Senders who already had a lease still got through.

**To try next.** Nothing was tried. Reading stored mail needs no network, so a mailbox's `open` could be answered at once. But `open` also promises that the address can be found, so that would need a new event.
The hint should say when it is the publication that is missing. There is no unit test: the plan is the test, and it does not fail every time.
