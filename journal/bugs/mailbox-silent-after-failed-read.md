# After one failed read, a mailbox showed its reader nothing for minutes

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** A tester of the core found it on real processes, 4 times of 4. Another program locked the mail file for 7 s while a reader connected. The mailbox then looked empty for 115 s or more. That broke R22.

**Cause.** A failed read was noted, but tried again only at the next event of any kind.

**Fix.** It is tried again each second. **Cost.** None. **Rerun.** The tester's script, on real processes.

**Attacked.** A second reader reran it, and it failed 4 times of 4: the cure for a reused label, which was made at the same time, [stopped the reader first](locked-mail-ends-its-reader.md). With that mended, it passes.
