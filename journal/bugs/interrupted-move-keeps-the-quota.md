# The upload of a move that is never repeated keeps its token's quota

    Findings: new
    Status: fixed
    Test: RoomStoriesTest.theUploadOfAMoveThatIsNeverRepeatedGoes
    Found by: a model testing b664abbb

**How it showed.** A router was killed while its one-copy mailbox moved, and came back with one copy. If that mailbox never moved again, its upload stayed at the hosts, and counted against the token's other mailboxes.

**Cause.** Only the same file's next move erased it, and the router had not kept the token.

**Cure.** A move first saves its token under another name. While the file has a try that has not ended, the mailbox looks every hour. Once hosts would refuse that try's mark, and all three lack it, it erases the upload and the token.
It cannot do so sooner, since the file may be a copy of one whose move is still going on.

**What it costs.** The room is taken for two days. It stays taken if the mailbox is deleted or moves to another group before then, or if its disk had no room for the token.
