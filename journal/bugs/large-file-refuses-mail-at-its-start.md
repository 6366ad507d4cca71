# A large mailbox with one copy refused mail until its file had been checked

    Findings: K56
    Status: fixed
    Test: SpoolTest
    Found by: a model reading the code, at bac96f4a

It could so miss the 45 s of promise 4. [The first entry](large-mailbox-starts-late.md) has the figures.

**Fix.** After 20 s of checking, converting or salvaging, new mail goes to a second mail file, the spool. The first entry feared that this needs its own keys and a difficult merge.
It no longer does: a repeat is left out when it is read, and a parcel has the same name in both files. Nothing is read or acknowledged until the spool is deleted, so a crash only repeats the copying. If the first file proves damaged, the spool waits for whatever takes its place.

Starting the spool at once lost, since every start would then have confirmed mail in two files.

**Cost.** Such a start can pass the quota by a sixteenth. A tester had another mailbox fill the disk meanwhile, and no mail could be read until the spool fitted. So a file of zeros now keeps twice its room. A file that is moving to hosts still refuses mail until it has moved.
