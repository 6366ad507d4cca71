# Duplicated hosts confirmed the removal of a journalist, who could then read new tips

    Findings: new
    Status: fixed
    Test: DuplicatedHostTest

**How it showed.** Found by the second reader of [the fence](duplicated-host-loses-tips.md), on real processes. Both hosts ran on an old and a new machine, and all four were fenced.
`publish` of a journalist's removal said that 2 of 2 hosts had the roster. The old machines were switched off, the new ones caught up, and the next tip was encrypted to the removed journalist, with no warning.
A desk was also told that the hosts had erased a thread, while two machines still had its file.

**Cause.** The fence held back only receipts. The old pair and the new pair can stay apart, so what one pair is given never reaches the other.

**Fix.** A fenced host takes a roster or a deletion, and goes by it, but answers that it is catching up. `publish` then does not count that host, and a desk keeps the deletion and sends it again.
`itHeedsARosterAndADeletionButConfirmsNeither` failed before.

**Cost.** No deletion is confirmed while any host is fenced. If all are, a desk that publishes keys warns that no host has stored them, and `publish` fails. Both name other causes than the duplicate, which only the hosts' `status` names.

**Rerun.** On real processes, `publish` failed and the deletion was reported as unconfirmed. A host whose key a thief kept online could still be replaced with one `publish`.

A machine that [has not noticed its duplicate](duplicated-host-noticed-late.md) confirms these as it does tips.

**Attacked.** Another reader repeated the case on real processes, with the same result, and read every sender of these two requests. Nothing was found.
