# A replaced host said "erase its disk" while it had the only copy of a tip's files

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest.anOverdueTipThatOnlyAReplacedHostHasIsCopiedWithItsFile, SeatTest
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** One of two hosts was being replaced when the other lost its disk. After `--accept-loss`, an overdue tip was copied from the old host, and its file never was.

**Causes.** The policy keeps overdue files only beside a letter, and was asked before that letter was stored. And a host that serves [took its lack for an erasure](damaged-host-erases-the-sound-copy.md) against every former, though a loss can be accepted without one.
In virtual time, a former that came back after the loss was accepted lost the letter too.

**Fix.** A copier that has both declined an expired record and stored an overdue one compares again at once, with any peer.
A lack counts against a former only if the last break was over two days before its successor was signed, and that successor names no other. The two days are for the operator's clock.

The first commit never noted the declined record, and its story passed, since it looked only for a warning. It now requires the file.

**What it costs.** One more comparison. Otherwise only [a fetch mark](former-host-revives-a-deleted-tip.md) keeps a stale former from bringing back a deleted tip past its date. That includes formers of bac96f4a, whose successors have no date.
