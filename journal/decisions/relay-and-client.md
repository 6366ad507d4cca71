# A relay and a client are assembled apart

**The problem.** `AssembledRouter` had 486 lines and 33 commits. It began as wiring and had become the anonymity policy: three booleans
(`client`, `server`, `errand`) gave eight combinations of which four meant anything, and turned into eight setters on `CircuitManager`,
which forwarded them to three more classes. Forgetting one setter, or calling it late, exposed an address and failed no compiler.

| option | verdict |
| --- | --- |
| Two subclasses of an abstract router | The layers call back into the router while they are built, so the base constructor would run the subclass's hooks before its fields exist |
| Two whole routers | The dispatch of frames, `status` and saving would stand twice |
| **One dispatcher, with a sealed `Assembly`** | Chosen. `RelayAssembly` and `ClientAssembly` build what differs on `LowerLayers`; `HostedDestinations` took the table of destinations |

`RouterProfile` has the four meaningful cases. `PathPolicy` is a record that `PathSelector`, `GuardSet` and `RelayRoles` take in their constructors, so their fields are final.
An unlisted router still has a `Relay`, drained, because it must refuse a build and not ignore it, and the lag meter lives there.

**No change of behaviour.** `sim scenarios/chaos.json --routers 100 --duration 60 --seed 5` gives the same 1,105,740 packets and the same waits before and after.
That run has no visitors; the tests of guards, roles and client-only routers cover those. `GuardSetTest` now builds a new set from a policy where it called a setter, with the same assertions.
