# A backup from bac96f4a brings back mail that was read under that release

    Status: open
    Test: none in the tree, since it needs a file and a backup of that release
    Found by: a model testing bcc6e46f

**How it shows.** A one-copy mailbox of `bac96f4a` is backed up, and some of its mail is then acknowledged. The file is upgraded, and moves to hosts. The backup is put back, and moves too. That mail is shown again, with `again` and a `restored` event, in both of two runs.
Nothing is lost. But the socket's page says that such a backup adds only what the first file never had.

**Cause.** That release kept no record of how far a stream had been acknowledged once its mail was erased. So the hosts cannot tell that mail from any which the first file had lost.

No cure was tried. To drop it would also drop what a backup is put back for.
