# A chat whose mail comes in any order

**The problem.** The chat took the order of arrival for the order of writing. Drops keep that only within one stream, and never between two senders. So members disagreed about a group, and receipts named messages that nobody had.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Which list is newer | Each names the 63 before it | A counter goes back when the founder restores a backup, and members would then ignore a removal. A time shows the error of the sender's clock |
| What a leaving ends | One invitation, whose id later lists repeat | A count of each member's leavings would also decline an invitation that is still on its way. But a founder who had missed one leaving could never add that person again. With ids, removing and adding them does it |
| Who tells a member whom the leaver did not know | The founder, and only then | The leaver, on fetching the newer list: he may never run the chat again, and a founder could learn when he is online as often as she liked. The founder after every leaving: it shows when she is online for no gain. Any member: one could forge another's leaving |
| "Received" | Ranges, each named by the id of its last message | Inferring within one conversation is wrong after `/unblock`. Ranges of bare numbers are wrong after the writer restores a backup, and uses them again |
| A text that was overtaken | Shown at once, marked, and sorted in the history | Holding back the later one hides it if the earlier was withdrawn |

The options that lost were reasoned about, and not built.

**The search.** `ChatSearchTest` plays four people on five machines, with the real files, commands, sender and inbox, and no threads. It leaves out expiry, the quota for strangers, and a founder who erases a group or moves.
Its first rule was that a leaver stays out unless the founder names him afterwards. Five of 40 seeds broke that: the founder had removed him and added him anew, and he left before fetching either. Everyone agreed that he was in, and he was shown the invitation, so the rule now allows that. The second row says why.
About one seed in 250 then left part of a leaving unsent on a machine that its user had moved from. No message could mend that, so the guide warns of it, and the search lets that machine finish.
Of seeds 1,000 to 10,999, one then failed: a block had discarded a list, and an older one came after `/unblock`. A discarded list now also ends those that it replaces.
