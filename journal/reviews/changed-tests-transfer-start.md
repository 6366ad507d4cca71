# Tests changed for a transfer's first seconds

| test | change | reason |
| --- | --- | --- |
| `StreamVectorsTest` | One more vector, and its section's title | There is a fifth ACK request |
| `FastTransferTest.itSurvivesTheDeathOfARelayOnItsPath` | Its assertions moved, unchanged, into a method | New cases share them. They kill a hop of an unpublished tunnel, since a transfer leaves the published ones |
