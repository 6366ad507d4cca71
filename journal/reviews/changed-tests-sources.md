# The changed tests of uploads, replies and cleaning, checked by a second reader

| test or rule | change | verdict |
| --- | --- | --- |
| `theLinksOfFootnotesStay` | It requires the link without its address | Sound: keeping the address was the bug, and the link must still be there |
| Four cases of `SendingAgainTest` | They send the notice with the letter's tombstone | Sound: no desk now erases files without it. Their assertions are the same, and three more cases run a real desk |
| `aReplyWhoseFilesAreGone…` | Hosts report a failing disk, and no longer deny the file | It had become weaker: nothing checked that `--delete` leaves a reply whose file is denied, and it did not, against T28. That is mended, and `aSourceIsNotToldThatHostsMayBeDown…` checks it |
| `lengthsThatJunk…` | More assertions | Stricter |
| `InboxTest`, `JunkTest` | They follow changed signatures | The same |
| the search's `LOSS` | A source needs the real warning while an earlier tip is stored | Stricter than at 550eb3a8. Unlike 557cbaf4 it accepts any visit that says that there may be more, and it now also judges with a hostile host |
| the search's `REASON` | It also judges a source's warning, and a file that a source is told is lost | Stricter. It leaves out sources who wrote during a fault, so [`LossWarningTest`](../bugs/false-warning-to-sources.md) covers those |
| `told_of_loss` | It needs "may have lost" | As strict as at 557cbaf4, and it needs the count too |
| `verify/newsroom`, the loss of every copy | None, so it still accepted the standing sentence | Restored to the rule of 557cbaf4 |
