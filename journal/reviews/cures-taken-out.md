# The tests of the pages, defaults and input fail without their cures

2027-01-08. Those tests were written with their cures, and had not been seen to fail. So each cure was taken out again, by a change of one line, in a copy of the tree. Every test then failed.
The changes were made in two batches, so a test could have failed for a neighbour's change, though no two of them are on one path.

| taken out | failed |
| --- | --- |
| the guard against a repeated click | `PagesIT.aRepeatedClickDestroysNothingMore`. A reply's deletion stayed safe, since it also asks a question |
| declining when there is no terminal | `CommandsIT` |
| the check of a local port's user | both of `AllowedUsersIT` |
| the random wait, in the command and in the page | `WaitOptionTest`, `PagesTest` |
| folding in a search; a refused deletion's notice; a download's progress | one of `PagesTest` each |
| a hidden address's four tunnels, in the core and in the daemon | `BusyHiddenAddressTest`, `RoleTest` |
| a visitor's role; the limit that SAM names | `RoleTest` |
| trimming a pasted token; `~`; naming an odd character | three of `PastedInputTest` |
| the dead line's message; the known rate | `PageTest`, `CapacityEstimatorTest` |
| `localhost` on `::1` | `SamDatagramTest`, `SitesTest` |
| refusing SAM's access options; ignoring a key's unused bytes | `SamSessionTest` |
| folding names; the second deletion's condition | `AdministrationTest`, `DeskSafetyTest` |

A video of 485 MB was also sent with `tip send`, on real processes. It arrived without its artist's name, and its decoded frames had the same hash.
