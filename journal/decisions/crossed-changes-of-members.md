# Whoever changes a group's members then reads their mail

2027-01-10.

**The problem.** [A leaving and a list that adds a newcomer could cross](../bugs/newcomer-writes-to-a-leaver.md). The chat may send nothing by itself that shows when its user is online, except a founder's word of a leaving.

**The choice.** It is Dekker's argument. The leaver stores the leaving at the founder's hosts, and then reads his own to their end. The founder does the same with the list. So at least one of them finds the other's change, in the run that has just shown them to be online anyway.
The chat could not tell when it had read everything. A mailbox's feed already promised that after a poll, so the socket's `fetch` only passes it on.

The others were weighed by reading, and not built.

| option | why it lost |
| --- | --- |
| Any member passes the leaving on | A post proves its sender only to its recipient. So a member could cut another off from newcomers, unseen |
| The same, with the leaver's signature | The chat has no key that signs: its router has, and the socket offers no signing |
| The same, with a secret that the founder gives each member, and whose hash is on the list | This was thought to be the one left to try, which was a wrong guess. Members would answer mail by themselves. So any stranger could found a group, have a second identity leave it, and learn when each member is next online, as often as he liked |
| The leaver answers every later list | The founder could learn when he is online, for ever |
| The chat posts a mark to its own drop, and waits for it | Streams have no order among them, so the mark proves nothing |

**What a hostile founder gains.** While a leaving is not stored for everyone, the leaver answers lists. Whoever keeps it so, with hosts that refuse, sees his tries at those hosts already. One leaving goes to at most 59 people.
