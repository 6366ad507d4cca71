# The tests that changed with the work on relays

| test | change | why |
| --- | --- | --- |
| `PathAttackTest.lyingAndFailingPathsDoNotDoubleAnAttackersShare` | `pathFrom` is given the guard, and not its contact. The limits are the same | The selector reads the guard's failures. The column "without guards" is taken from middle hops, so for liars it is now higher |
| `PageTest` | Each `Sample` has one more field | The console shows the traffic totals |
| `ConsoleIT.metricsAreInPrometheusFormat`, `SodiumCryptoTest.weakAndMisSizedPublicKeysAreMalformed` | More assertions | New metrics, and the cache of routers' keys |
| `lab busy relay`, which is no test | The relay is a process, all of its threads count, and its neighbours use a router's own socket | [The figures](../decisions/busy-relay.md) compare old and new code under the same tool. `--plain-sockets` gives the old neighbours |
