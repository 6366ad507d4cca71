# A file that began as text passed with whatever followed

    Findings: new
    Status: fixed
    Test: MetadataCleanerTest.aFileThatOnlyBeginsAsTextIsNotPassedAsText

A file's kind was told from its first 64 KiB. A tester gave the page a file of that much text, followed by a JPEG with a position in it, and was told that no hidden details were found. The program did the same, also for a member of an archive.
Now all of it must be text, or it is of an unknown kind and waits for consent. So is text with a data URL in it, or a JPEG or a PNG in base64, as exported documents and notebooks have.
Other encodings pass as text, and so does a signature that lies across two of the 64 KiB parts in which a file is read.
