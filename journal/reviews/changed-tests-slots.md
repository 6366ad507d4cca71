# Tests that changed for slots and invited readers

None in this table lost an assertion, or changed its workload, limits or seed. Most pass a new argument, whose value means "as before".

| test | change |
| --- | --- |
| `JunkTest`, `LeaseRecordStoreTest`, `ShortRenewalsTest`, `ByzantineRouterTest`, `RealMisdirection`, `LyingFloodfill`, `RecordTarget` | A freshness signature takes `Slot.SOLE` |
| `ShortRenewalsTest` | Renewals are expected for a key and slot |
| `SessionManagerTest`, `PreKeySchedulesTest`, `MixedPreKeyIdsTest`, `GarlicTarget` | A session init takes `null` for the reader's secret |
| `CongestedRequestsTest` | A publication takes its daily keys, and `null` for its readers |
| `LookupAndPingTest` | The address is in a request |
| `NeighboursTest` | `Slot` and `SlotSet` are among what cannot change. They are records of a number and a flag, and all destinations share their constants |
| `PlanTest` | `Payloads` takes the identity for the destinations that share an address |
| `NetDbVectorsTest`, `GarlicVectorsTest` | The same arguments, and new sections at the end. No published vector changed |
| `FastTransferTest` | `norDoesOneOnARelay` is no longer expected to fail. It and its two siblings now also bound the time of the transfer |

**The simulator's record of probes changed after a failure.** In seed 45124 of `sim --explore --slots`, one destination probed several restarted slots of one address. Its streams took the slots in turn, so one series kept reaching another's slot,
and those deliveries were not recorded. Each probe is now recorded for the slot that it reached. Every restarted slot must still be reached by a probe within 45 s.

**`BusyHiddenAddressTest` changed after a failure, and allows a hidden address two more tunnels.** Its control expected transfers to add published tunnels to an address on a relay, which was [the leak](../bugs/leases-show-a-transfer.md).
It also counted only published tunnels, so it would not have seen the new ones. Both addresses must now keep two published tunnels. The hidden one may have two for transfers beside them, and the control must get more than that, and stops once it has.
The hidden address's load is the same. It drew 10 paths in all, where [it had drawn 12](../bugs/flood-draws-middle-hops.md) by exchanging its published tunnels.
