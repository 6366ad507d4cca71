# A removed desk's note of a backup could erase the desk that stays

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by the second reader of [the cure for a killed backup](killed-backup-leaves-draft.md), on real processes, 2 times of 2. The folder for `desk recover` came in an archive.
Its note named a draft in a subfolder, which was a hard link to the other desk's `desk.db`. That desk was overwritten with zeros. With the real draft in the archive, it stayed whole.

**Cause.** [The check for hard links](recover-follows-hard-links.md) covers the top of the folder, which was all that an unlock overwrote. A note can name a file anywhere.

**Fix.** A draft that has another name is left alone, and a warning names it. `aRemovedDeskCannotPassOffAHardLinkAsItsDraft` fails without that, and the reader's script now leaves the desk whole.

**Cost.** A draft that a tool has linked into a snapshot must be destroyed by hand.
