# After a start without a line, the next try was refused

    Findings: new
    Status: fixed
    Test: ClientRouterTest

**How it showed.** Found by the second reader of [the hand-over of witnesses](earlier-visit-dates-a-call.md), on real processes, among twelve relays. A source's pages or a desk were opened without a line, and said that the network cannot be reached.
The line came, and each new try said that there is no safe way: for two of two sources and two of two desks. Before the hand-over, all four got through. No release had this fault.

**Cause.** The router that had failed ran on until the next try. It had tried peers of any role, and heard one as soon as the line came. So it no longer counted as one that had heard nobody, and handed them all over.

**Fix.** A router that gives up without having heard anybody stops at once. So no relay sees the line come up, either. In the same run all four got through.

**Cost.** None that is known. A line that comes 30 to 45 s after the start still leads to a refusal in a small network, since a possible far end may have seen that start. Through the hand-over it now lasts for ten minutes.
