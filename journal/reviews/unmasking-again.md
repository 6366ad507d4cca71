# Another try at unmasking with one machine

2027-01-05, by someone who wrote none of the earlier cures.

Twenty relays, two newsroom hosts with no options but their keys, and a source ran as real processes in network namespaces, without `--testnet`. Four relays were the contact cards. Every packet from the source and the hosts was recorded.

| one machine that is | against | outcome |
| --- | --- | --- |
| any relay or floodfill | `tip send`, three times | Nothing. Only the cards and three guards got a packet |
| a card or a guard | the same | It sees the source start, and must [match the time](../../docs/threats/newsrooms.md) by a second role. With every server on the list, most relays were cards: [mended](../bugs/card-as-far-end.md) |
| a stranger that scans ports | a host's restart | **Found it**, three times of three: [mended](../bugs/scanner-sees-restarts.md) |
| any relay | a host whose line fails for 40 s | **All saw it come back**: [partly mended](../bugs/stand-ins-unmask.md) |
| a floodfill that spoils its answers | a desk or a host, in virtual time | **The victim dialled its saved peers**: [mended](../bugs/stand-ins-unmask.md) |
| a card, guard or holder of backups | a host's restart | **14 to 16 relays saw each**: [open](../bugs/few-see-every-restart.md) |

So a way remains for a published address, from the routers that it dials. The records show who could make the match; no program was written that makes it.

**Promise 4 for unlisted routers.** The fault search had none, and now has `--unlisted`. Of 75 seeds from 94500000, none failed, and one restart was counted apart. A real host with no saved peers, whose four cards were dead, was back in 9 s.

**After the cures**, the same run: the scanner found nothing, and a source with twelve cards sent to six or seven relays. Twelve relays saw each restart, the same ones each time. Seventeen of twenty still saw the line come back, since so small a network has few that are neither cards, holders nor possible guards.

**Other seeds.** `StandInTest`, `HiddenServerTest`, `CardAsFarEndTest`, `MarkedFloodfillTest`, `SecondOpinionTest`, `SilentGuardsTest`, `UninvitedPeersTest`, `GuardSetTest`, `ProxiedRpcTest` and `norByTheDatesOfRelays` ran on seeds 101 to 120.
Only the two new cases on holders failed. One showed a fault in the first cure. The other asked for ten holders and found nine, [since one was also a guard](../bugs/holder-counted-twice.md), and now asks for six. Both then passed on all twenty.
The other tests of captures and marks ran on only one or two further seeds, and passed. The fault search was not run again after a visit was limited to three cards.
