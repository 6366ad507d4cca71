# A damaged mailbox came back at a restart, and confirmed mail that it could not show

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** Found by a tester of the core, on real processes. One byte of a stored message was changed, and the mailbox went offline when its reader met it. After a restart it was online with no warning, and confirmed three more messages. They lay behind the damaged one, and the hint's only advice lost them.

**Cause.** Checksums are verified only when mail is read, and the finding was kept only in memory.

**Fix.** The finding leaves a mark beside the file. A marked mailbox opens only if every message can be read. The reason now names the damaged message, and the guide says how to give up that one alone, which also saves mail that was confirmed before anybody knew of the damage.
`aMailboxThatWasFoundDamagedStaysOfflineUntilTheDamagedMessageIsDeleted` failed before.

**Rerun.** The tester's script now passes.

**What lost.** Reading all mail at every start would make [a large mailbox later still](large-mailbox-starts-late.md). Skipping the damaged message unasked would leave a silent gap in its stream.

**Cost.** The first opening after damage reads every message. A disk that cannot be written takes no mark, but it confirms no mail either.

**Attacked.** On real processes the guide's command saved the other messages if the damage was in the text. If it was in the stream's label, SQLite refused the deletion, since the index no longer matched. The command now makes the index anew first.
