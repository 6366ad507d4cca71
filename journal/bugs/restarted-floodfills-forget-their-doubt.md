# Floodfills that restart forget that an address was lately online

    Status: open
    Test: FalseDenialTest.norIfAllFloodfillsRestartMeanwhile (expected to fail)
    Found by: a model that tried to break the [ten minutes of doubt](../decisions/ten-minutes-of-doubt.md), before their release

**How it showed.** On real processes, an owner's line was down while all nine relays of a network restarted in turn. `ping` said `not_found` from 109 s after the cut. b664abbb said so after a minute in any case.

**Cause.** The keys are only in memory, and a floodfill that has started is sure after 24 to 45 s. It takes all but one of a key's replicas to restart, or be replaced, while the owner is away.

| cure | why not |
| --- | --- |
| Keep the keys on disk | A seized floodfill would then name them after it was switched off, and beside the addresses of its next run, if it changes sides |
| Be sure of nothing for ten minutes after a start | A new network, and any just after an upgrade, could not tell a mistyped address from trouble. People who wait would lose their quick answer |

Neither was built.
