# Two applications that both pipelined deadlocked

    Findings: H12
    Status: fixed
    Test: ClientTest, LabelledStreamsTest

**How it showed.** A client pipelined 40 messages of 1 MiB to an echo server. After about 27, nothing moved until the stream failed with `timeout`.

**Cause.** With 8 MiB of sends waiting, the router read nothing more, not even the `ack` that would open the peer's window. Both ends reached that state.

**Fix.** The router reads on until a further `send` comes. `Client` holds that send back, outside its write lock, so its `ack` lines always pass. The socket's document gives other applications the same rule.

**What no router can do.** An application that writes its `ack` behind 30 MiB of its own sends still stalls, since the router would have to store all of those to reach it. It gets an explicit failure.
So may one that keeps the rule, while three or more fill the router's total for waiting sends.

**Cost.** None: such a send used to block in the socket.

**Rerun.** The review's `blocked_acks` on real processes, with its client changed to keep the rule: 40 of 40 in 19 s. Its server was not changed. The client that writes all 40 at once was not run again.

**Attacked.** By reading. With three or more connections at their limit, the largest queue is refused after 10 s. That is an explicit refusal of messages that were not accepted.
