# Anybody with a drop's address could ask when its owner was online

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aSenderCannotAskWhetherItsLetterHasBeenRead

A chat's mailbox is unpublished so that a card does not show when its owner is online. Hosts told anybody all the same, in two ways that the owner could not notice.

1. A stranger leaves a letter that does not open, for ten milliseconds of work. The owner's router erases it unshown as soon as it reads. `Check`, `Get`, `PutChunk` and a repeated `Put` each gave the erasure's version.
2. A registration's version is the millisecond at which its mailbox was last opened. `Check` and `Get` hid it, but `PutChunk` answers with the holding of any id that has no chunks. That took no letter at all.

The protocol's page admitted the first for acks. The socket's page and the chat's guide denied it.

**Fix.** `Check` and `Get` carry a credential. Without the owner's, every request that names an id finds letters, erasures and registrations absent, and a repeated `Put` gets its first receipt. The test compares every host's answer to all four, before and after the owner reads.

| what lost | why |
| --- | --- |
| Hiding only erasures | A letter that turns absent says as much |
| A host remembers which caller has shown the credential in a `Scan` | It needs no new field. But a host that missed the scan would tell the owner that a letter is absent, and its successor could be discarded |

**What is left.** The price falls when a room that was over half full is emptied. And a listing of any box ends with the length of the host's log, so in a group where nobody else writes, a write can be dated. Both are [in the protocol's page](../../docs/protocol/drops.md#what-it-protects-and-what-not).
