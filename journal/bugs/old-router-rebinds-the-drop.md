# A router's start put the drop back under its old token

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.theStartOfAnOldRouterLeavesTheDropUnderTheNewToken
    Found by: a model testing stored mail, at ca6302b1

A mailbox had moved to another router, with a token of another name. The first restarted, with no reader, and its token was revoked later. Senders to the drop then got `not_found`.

**Cause.** Every start registered the drop.

**Fix.** A start does so only if the drop takes no letters. So it stays under the token of the last reader's router. It costs a round trip more if the drop is shut.
