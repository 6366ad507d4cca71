# A mailbox wrote onto a damaged page, and a damaged key let a message in twice

    Findings: new
    Status: fixed
    Test: MailStoreTest

**How it showed.** Suspected by the developer of [the cure for a mailbox's index](damaged-index-erases-mailbox-mail.md), and shown by its second reader on real processes, once each, beside an undamaged mailbox.

- One bit flipped in a page's header while the router ran. The next message was confirmed, and overwrote two that were intact.
- One bit flipped in a key's digest, or in its date. A message that was sent again was stored twice, and nothing was reported.

**Cause.** Only hosts and desks compared a page with its checksum before changing it. Keys had no checksum at all.

**Fix.** A mailbox now makes that comparison too, so it scrubs after every commit. A key's digest ends in a CRC-32C of its row. A lookup checks the rows on both sides of where it ends, which also finds a damaged row that has led it astray. The sweep deletes only intact rows.
Either kind of damage takes the mailbox offline, and the file is left as it is.

**An option that lost.** Taking a digest that nearly matches for the key needs no new format, but misses a damaged date, and a search that was led astray.

**What failed.** The first form also compared after a transaction that wrote nothing. It then read the journal that a crash had left, and took a sound mailbox for damaged.

**Cost.** A digest has 24 bytes and the checksum, where it had 32. Older keys still count, unchecked, until they expire. An earlier version does not recognise the new ones, so it [must refuse the file](downgrade-forgets-keys.md).
A new key takes two lookups. No slowing showed: 10,000 keyed messages of 200 bytes were confirmed at 2,278 to 2,748 a second, and before at 2,342 to 2,767 (real, three alternate runs, on a busy machine).

**Rerun.** All three cases, on real processes: the mailbox went offline, no message was doubled, and none was overwritten.

**Attacked.** On real processes the three cases held, and so did upgrades from two earlier versions, also after a kill. So did a full disk, and one on which 45,000 keys had expired. False alarms of the pages' check were looked for only by reading.
Found: [a downgrade let a message in twice](downgrade-forgets-keys.md).
