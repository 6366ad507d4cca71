# Tests that changed for slots and invited readers

None lost an assertion, or changed its workload, limits or seed. Each passes a new argument, whose value means "as before".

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
