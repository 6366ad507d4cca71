# One gateway could fail first contacts by saying "busy"

    Findings: new
    Status: fixed
    Test: FullGatewaysTest

**How it showed.** One of a destination's two gateways answered everything with "busy". At 5% packet loss, about one first message in ten
failed with `peer_full`. While the other gateway was dead for 12 s, eight in ten did. The failures were explicit.

**Cause.** [The cure for full gateways](full-gateways-time-out.md) ended a stream at any "busy" that came 9 s after the first. And after one
timeout at the honest gateway, `RouteSelector` avoided it for 20 s, since only a timeout elsewhere lifted that penalty. So the liar got every try.

**Cure.** "Busy" lifts the penalty too, and a try that times out starts the 9 s again. In both cases no message now fails.

**Cost.** At gateways that are really full, a stream that also meets a timeout is refused later, or times out. The tests of that case still pass.
Only virtual time was run.

**Attacked.** By reading only. The change decides only when a stream gives up, and not what it reports as delivered. I found no wrong outcome.
