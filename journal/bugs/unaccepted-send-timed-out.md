# A send that was never accepted was answered with `timeout`

    Findings: new
    Status: fixed
    Test: LabelledStreamsTest

**How it showed.** By reading. Under overload [the excess waits in front of `send`](full-gateways-time-out.md), and after 55 s its error was `timeout`. That is also the reason for accepted messages whose outcome is unknown, and its hint blamed a silent peer.

**Cure.** It is `no_capacity`, like every other refusal for lack of room, in the daemon and in the lab's senders. The checker judges only accepted messages by their reason, so its rules are as before.

**Cost.** An application that looks for `timeout` there must change. The case was not run on real processes.
