# Strangers who pay can fill their part of a drop, and delay a host's long answers

    Findings: K49
    Status: open
    Test: DropStoriesTest.strangersPayMoreUntilTheirRoomIsFullAndLeaveThatOfCorrespondentsAndOtherDrops, StreamServerTest
    Found by: a model reading the documents and the journal, at bac96f4a

1. A drop takes mail from anyone, and a host must not learn who calls. Addresses cost nothing.
2. So whatever an honest stranger does, each of an attacker's can do too, and a host cannot tell them apart.
3. The disk is finite, and a confirmed letter may not be pushed out. So some stranger must be refused, and only a price can choose which.

**What there is.** The price doubles eight times as the room fills. The refusal is explicit, and correspondents and other drops have their own room, as the first test shows. A price without a ceiling would keep the last place free, but no honest sender could pay for it.

**Responses.** By 2, a caller that will never acknowledge looks honest for a round trip. Such callers cannot keep a short answer from others (`callersThatAcknowledgeNothingDoNotBlockOthersResponses`), or end a member's download. They can hold the 2 MiB for 3 s at a time, and so delay long answers to other strangers (`strangersWhoDownloadAtOnceTakeTurnsAndOnlyOneThatStallsIsEnded`).
A tenant's own reads need not count as a stranger's, since it has a credential. That was not built: the 6 MiB that a destination may have in flight leave no room for a budget for each, and anyone who knows a box's tag may scan it.

**A second model, reading it at 15300e78, agrees about the drop, but not about responses.** The three steps hold. But a tenant is no stranger, and tenants need no budget each: callers that have shown a token could go first in the line for the same 2 MiB, and take turns by tenant. That is left to try. `aReaderWhoHasAlwaysAcknowledgedDoesNotWaitBehindCallersWhoNeverDo` shows the delay, and is expected to fail.
