# A new member of a group writes to someone who has left

    Status: open
    Test: GroupsTest.aNewcomerDoesNotWriteToSomeoneWhoHasLeftWhileTheFounderIsAway (expected to fail)

**Found by** a model reading the known issues of b664abbb. The test shows it.

**How it shows.** Cem leaves before he has fetched the list that adds Dan. He tells those whom he knows of. Dan writes to him until the founder's chat next runs, and passes the word on.

| option | why it is not built |
| --- | --- |
| Any member passes it on | A post proves its sender only to its recipient. So a member could cut another off from newcomers, unseen |
| The same, with the leaver's signature | The chat has no key that signs: its router has, and the socket offers no signing. It would also shorten the time only to that of the next member's run |
| The same, with a secret that the founder gives each member, and whose hash is on the list. The leaver reveals it | It needs no signature. But each member would get a different post of one list, and the file and the posts a new version, with rules for members of earlier lists |
| The leaver answers each newcomer | That shows when they are online, to people whom they have left. The first text has reached them by then |

No design closes the time between the leaving and the first word of it that can reach Dan. The third option is the one left to try.
