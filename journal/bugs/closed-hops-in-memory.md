# A waiting frame kept its closed tunnel and link in memory

    Findings: E1
    Status: fixed
    Test: StrangersLoadTest

**How it showed.** One address had a relay dial it, and stalled that link. It then opened a link and a tunnel 150 times a second, posted eight bytes to the stalled
link, and closed both. The relay ran out of heap in four minutes.

**Cause.** A frame on a link refers to whoever waits for its departure. That was the cell of an endpoint, or a `CellSender`, and through them the closed hop and its closed
near link: 5 KB that nothing counted. `GatewayForwarder.recent` held up to 4,096 closed hops and links in the same way.

**Fix.** Frames and `recent` refer to a small handle, which the hop empties when it closes. `recent` names a link by its id. The test now also asks that `recent` holds no closed link.

**Cost.** One small object for each hop.

**Rerun.** The attack on a real router, with this fix alone: it was still running after all 48,000 tunnels (311 s, 52 MB). Before, it ran out of heap after 42 MB. With all of the relay's fixes the same attack peaked at 20 MB of heap.

**Attacked.** The attack ran to its end in [the siege](../../verify/harness/README.md), beside five others. By reading, no frame and no waiter for room or for a dial still refers to a closed hop.
