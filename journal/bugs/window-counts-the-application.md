# One lying gateway held back what was sent to a slow application

    Findings: new
    Status: fixed
    Test: FullGatewaysTest

**How it showed.** An application took 10 s to acknowledge, and one gateway said "busy" for a second in every 15. Only 282 of 450 messages were accepted, though the network was idle.

**Cause.** [The admission window](full-gateways-time-out.md) measured a message until its receipt. So all were late, it was halved and closed, and messages that had long arrived filled it. The rule for a single stream did the same.

**Cure.** Both count only messages that have yet to arrive.

**Cost.** A table of the bytes that wait at each peer. The window no longer spares an application that is itself overloaded, which it did only after a "busy". Only virtual time was run.
