# A damaged JPEG 2000 picture keeps the cleaner busy

    Findings: new
    Status: open
    Test: DamagedPicturesTest
    Found by: the fuzz target `cleaners`. It is in 4498513b too

**How it showed.** A picture of 277 bytes had no answer after 25 seconds. Nothing leaves meanwhile. The cleaning process is killed after 30 minutes, and the file is then called too large.

**Cause.** The decoder stays in `PktDecoder.readPktHead`. Two bytes of a packet's header are all ones. The loop has not been traced.

**Next.** Give each file a time that depends on its length and its pixels, in `CleanerProcess`. That would bound every such loop in a library.
