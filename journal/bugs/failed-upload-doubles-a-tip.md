# A tip with files and one receipt was shown twice after another upload had failed

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Suspected by a second reader of the cures for the pages, and shown by the next in a unit test. A tip with a file got one receipt. The hosts refused another message's files, and the source sent the first again. The desk showed it twice, against T53.

**Cause.** A visit took up only the files that it had last prepared. So the tip's files were encrypted anew, under a new letter that named the first as seen.

**Fix.** A tip that is sent again takes up its own files first. `aTipWithFilesAndOneReceiptIsNotDoubledAfterAnotherUploadFailed` failed before.

**Cost.** None.

**Attacked.** A second reader ran the story in Chromium on real processes, with hosts whose disks were full. The tip was shown once. With another file of the same name and length in its place, both tips arrived, each with its own file.
If a desk had deleted the first in between, every further try of the same text and file failed, and said that the earlier one may have arrived. No tip was called sent and then hidden.
