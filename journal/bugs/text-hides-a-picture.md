# A file that began as text passed with whatever followed

    Findings: new
    Status: fixed
    Test: MetadataCleanerTest.aFileThatOnlyBeginsAsTextIsNotPassedAsText

A file's kind was told from its first 64 KiB. A tester gave the page a file of that much text, followed by a JPEG with a position in it, and was told that no hidden details were found. The program did the same, also for a member of an archive.
Now all of it must be text, or it is of an unknown kind and waits for consent. A picture in base64 is still text.
