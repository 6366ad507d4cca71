# A tip whose upload slept for days lost its files

    Status: fixed
    Test: SleptUploadTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** A laptop slept for five days in mid-upload. It woke, the tip was confirmed, and the receipt said that the servers keep it until it is fetched. On the files' date all hosts erased them. The desk got only the text, with no warning.

**Cause.** Hosts keep files only beside a letter of up to four days later. A source checked their age before the upload, and not when it sealed the letter.

**The same kind,** each shown by a test before the cure:

- An upload that is resumed on its third day and takes two more.
- A reply's files, which expired up to a month before its text.
- A date that is put back by two days during the upload. The tip was confirmed, and every desk took it for junk, since its files were dated after it.

**Cure.** `FilesKey` has the one rule, which hosts, readers and both writers use. A writer checks it with the day of the letter that it is sealing. If that fails, it uploads the files once more under a new key, and the second time it sends nothing and says why.
A desk now also warns of files that it finds gone after their date, since hosts should have kept them.

**What it costs.** Such files are uploaded twice. An upload that takes over four days, or longer than the retention, can no longer be sent in one message: that is 5 GB at under 15 kB/s.

Letting hosts keep files beside any letter of the next month would have needed no second upload. But one piece of junk would then keep a month of files past their dates, and not five days of them.
