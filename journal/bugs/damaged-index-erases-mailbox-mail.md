# A flipped bit in a mailbox's index made `ack` erase another message, or keep its own

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Found by the developer of [the cure for a host's damaged ids](damaged-id-erases-sound-mail.md), in a unit test that flips each bit of the index's entries, and at the same time by a tester of the core, on real processes. The tester also turned a message's id from 1 to 0, and it was never shown.

**Cause.** `ack` deleted whichever rows the index of streams named. The check at the start does not compare an index with its table, and a message's checksum does not cover the index.

**Fix.** `ack` deletes a row only if its own stream and number match. Reading a message looks for its entry, and if that is missing, the next `ack` makes the index anew, and logs it. An id below 1 takes the mailbox offline, as other damaged mail does.

**An option that lost.** Comparing the whole index at the start would make [a large mailbox start later still](large-mailbox-starts-late.md).

**Cost.** One lookup in the index for each message that is read.

**Rerun.** The tester's three flips, on real processes.

**Attacked.** The change was read, and nothing was found in it. On real processes, [damage to a page's header or to a key](mailbox-writes-on-damage.md) did harm.
Since that cure, an index that is damaged while the router runs takes the mailbox offline if a change meets that page. It is made anew after the next opening.
