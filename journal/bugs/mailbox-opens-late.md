# A mailbox that was taking mail refused its reader

    Findings: new
    Status: fixed
    Test: MailboxBindingTest, RejectionTest

**How it showed.** Row R16, in the plan `one-core`, on seed 7105 at 344f737d. A reader waited for 55 s, and was told "The router has no working tunnels yet". Meanwhile the mailbox confirmed nine messages.

**Cause.** `open` waited for a publication that three floodfills had lately acknowledged. A starved router's publications and their replies [waited in its own queue](many-destinations-restart.md),
while senders who had a lease still got through. A plain destination already took an arriving message as proof that it can be reached. A mailbox did not.

**The fix.** A message that reaches a mailbox answers its waiting reader's `open`. An `open` or `serve` that times out with tunnels each way now says that it is the publication which is missing.
The general hint for `not_ready` names all of its causes, where it blamed tunnels alone.

**Cost.** `open` can succeed at a moment when a new sender's lookup would fail, as it already could for a plain destination. A reader of a mailbox that is neither published nor reached still waits.

**Rerun.** `one-core` on seeds 7101, 7103 and 7105, and `two-cores` on three seeds, kept R16 in every run. So did three runs before the fix, so the unit test is the evidence: it fails without it.

**Attacked.** By reading only. Every message now calls `onReady`, but a reader is answered, and warned of a restored copy, only once. The reply says nothing about whether that message was stored.
