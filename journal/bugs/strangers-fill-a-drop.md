# Strangers who pay can fill their part of a drop

    Findings: K49
    Status: no fix is possible
    Test: DropStoriesTest.strangersPayMoreUntilTheirRoomIsFullAndLeaveThatOfCorrespondentsAndOtherDrops, StreamServerTest
    Found by: a model reading the documents and the journal, at bac96f4a

1. A drop takes mail from anyone, and a host must not learn who calls. Addresses cost nothing.
2. So whatever an honest stranger does, each of an attacker's can do too, and a host cannot tell them apart.
3. The disk is finite, and a confirmed letter may not be pushed out. So some stranger must be refused, and only a price can choose which.

**What there is.** The price doubles eight times as the room fills. The refusal is explicit, and correspondents and other drops have their own room, as the first test shows. A price without a ceiling would keep the last place free, but no honest sender could pay for it.

**Responses.** By 2, a caller that will never acknowledge looks honest for a round trip. Such callers cannot keep a short answer from others (`callersThatAcknowledgeNothingDoNotBlockOthersResponses`), or end a member's download. They can hold the 2 MiB for 3 s at a time, and so delay long answers to other strangers (`strangersWhoDownloadAtOnceTakeTurnsAndOnlyOneThatStallsIsEnded`).

**A second model, reading it at 15300e78, agreed about the drop, but not about responses.** A tenant is no stranger, and tenants need no budget each.

**The delay is fixed.** Only its owner can scan a box, so a stream that has scanned a record is a tenant's. Tenants go first in `RoomQueue`, by round robin, and a stranger's stream that holds over 32 KiB is ended at once to make room for them.
At a mail host no honest stranger has so long a response, and a newsroom's host allows no scans. A hostile tenant delays another by one turn of 3 s, and can be revoked.

`aReaderWhoHasAlwaysAcknowledgedDoesNotWaitBehindCallersWhoNeverDo` had a reader who showed no token, and gave it 4 s. Preferring such a caller cures nothing, since an attacker can acknowledge once too. `aTenantDoesNotWaitBehindStrangersWhoNeverAcknowledge` has the same strangers, and allows no wait.
The stranger's case is back as `norDoesAStrangerWhoHasAlwaysAcknowledged`, which is expected to fail: behind 29 such callers it waits four turns. `butLaterCallersDoNotPassThatStranger` bounds that.

**What stays** is the filling, by the three steps above. The sender is told `peer_full` and `not_delivered`, so no mail is lost.

**A second reader of the three steps, a model that wrote none of them, agrees.** Any test that an honest stranger passes without being known, an attacker passes too.
