# Readers can be warned of a loss that did not happen

    Findings: K41
    Status: no fix is possible
    Test: RegressionStoriesTest.aSharedPowerCutWarnsNobodyOfALoss
    Found by: a model reading the project's documents and journal, at bac96f4a

**How it shows.** Two hosts lose power together, and readers are told that mail may have been lost. A liar gets the same by saying that it is catching up while an honest host restarts.

**Why no fix is possible.** Take two histories. In one, hosts A and B are backed up, confirm a tip that never reaches C, and are both put back. In the other they lose power at the moment of that backup.
All three disks, the clocks and every later packet are the same. The first history has lost a confirmed tip and must warn, so the second warns too. A liar that plays B's part is no different.

| option that lost | why |
| --- | --- |
| No break unless a disk is empty | `NO_BREAK` in `seats.pml` loses a confirmed record in silence |
| A mark of a clean shutdown | A power cut leaves none, and a backup of a stopped host has one |
| A witness beside the file, as a mailbox with one copy has | A machine's snapshot keeps both, and that is how rented hosts are restored |
| The third host's word that it has all that the others had | It copies only after they confirm, so the last records would be lost in silence |

**A second model, reading it at 49a336cf, agrees.** Only the sender knows of the lost tip, and may never return. Confirming on three disks would let the third vouch, but then no host could be down.

The warning says "may", and the guide says that nothing is missing if no two disks were lost or put back.

**What is mended.** A hostile host that answered alone could say that it had restarted. The source was then promised that the tip would be held back, and was not advised to stay away if in danger.
That warning now names the risk and gives the same advice as the other: `aLoneHostThatHasRestartedGetsTheSourceNoMilderWarning`.

**A third model, reading it at 15300e78, also agrees.** The two histories leave the same state on every host, and the one with a loss must warn. Only a counter that no snapshot takes back could tell them apart, and a rented host has none that can be trusted.
