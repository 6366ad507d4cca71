# Changed tests of membership and peer backups, checked by someone else

2027-01-05

| test | the change | verdict |
| --- | --- | --- |
| `SourceAddressTest.noFloodfillSees…` | Its cards became relays | **Eased.** The first case still failed, 20 of 20. The router is mended, and the case is back as `norDoesOneThatIsItsContactCard` |
| `InventedRelaysTest` | One case became two | Stricter. One liar's floodfills may no longer enter the table, and the old assertion is kept against two |
| The lying floodfills | They sign and forward calls | Needed, or their attacks would end in silence. In the first case of `MarkedRelayTest` the spy now sees only proxies, so it is the other two that test the lists |
| `PeerBackupTest`, two cases | They return cookies, and one has an intruder as its owner | As strict. The attacker also tries the owner's cookies |
| `LocalSiteTest` | Three cards, not one | As strict. The card that is watched is still among them |
| `MembershipVectorsTest` | New frames and registrars | It judges the new protocol |
| The audit's `WAITING_FOR` | `second_opinion` is added | A documented value |

The salted digest changed one vector, and gave `FloodfillTableTest` and the fuzzer a salt to pass.
`PlantedFaultsTest`'s first fault of freshness caused one violation in its run, and none once the run was drawn again. It now has a scenario in which every floodfill is stale, and causes 69.
Nobody else has checked these changes.

The tests of these fixes, 28 in all, passed on 20 other seeds. `small` at 12 routers, seeds 8800 to 8811, failed no message, but seed 8804 is now another run, so its old failure stays untraced.
On real processes, three tips arrived after the new fixes, and their routers again dialled only three cards and two or three others.

## Since 550eb3a8

| test | the change | verdict |
| --- | --- | --- |
| `norByTheDatesOfRelays` | Its hosts are unlisted | The same attack and limit. It is trivial now, since the hosts are in no list, but the old case is kept as its opposite, and `RoleTest` shows that no default gives that |
| `MarkedFloodfillTest` | The victim is an unlisted server | Weaker for floodfills, which no longer host unless their location is public. Stricter for the new victim, whose table is checked too |
| `norDoesFillingTwo` | Split in two | The old body is kept, and still expected to fail. The new one has the shipped heap and the same comparison |
| `StaleMappingTest` | A new case, and the NAT has a parameter | The old cases have the same NAT as before |
| The drivers of `audit`, `siege` and `record` | `--relay --public-location` | They run what they ran before. But only the plan `unlisted`, which is not run by default, has the new default role |
| `CardAsFarEndTest` | No far end may have been dialled, where none could be on the list | Changed by the author of this table. A card that is never dialled sees nothing. The new form also covers stand-ins and a list of all routers, and the old one is kept for servers |
