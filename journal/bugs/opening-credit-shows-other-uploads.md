# A small upload could use up a site's memory for windows

    Findings: new
    Status: fixed
    Test: ReceiveWindowTest.aCallerReservesAtMostThreeTimesWhatItUploadsHoweverItSplitsThat, ReceiveWindowTest.soThreeMebibytesDoNotShowItAnotherUpload
    Found by: a model that read its own change to byte streams, and a model testing bcc6e46f, before the change was released

**How it showed.** A caller that has used up that memory can read off its credit whether others are uploading. At b664abbb that took about 4 MB, or 340 kB at a hidden site. It now took 300 kB at any.
Honest callers did it too: connections that had each posted 40 kB and stayed open held all of the memory, and slowed the next visitor's upload.

**Cause.** [For speed](../decisions/byte-streams-in-one-flight.md), a connection that had read 32 KiB got a sixteenth of the memory as credit. Credit cannot be taken back, so a byte that was uploaded reserved 35.

**Cure.** That credit is gone, and the window follows b664abbb's rule again: a caller reserves at most three times what it has uploaded. A finished connection still frees its unused credit.

**What it costs.** An upload of 1 MiB needs its round trips again: by SAM it took 3.9 s at b664abbb, and 2.4 to 2.8 with that credit. It was not timed again. Downloads keep the caller's opening credit, and their gain.
`anUploadHasCreditForAMebibyteInItsSecondRoundTrip` asserted that credit, and is replaced by the two tests above.
