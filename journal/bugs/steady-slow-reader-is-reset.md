# An upload to a reader of 500 bytes a second is reset

    Status: open
    Test: SpliceTest.norIsOneToAReaderOf500BytesASecond (expected to fail)
    Found by: a model testing b664abbb

**How it showed.** A served program read 20 MB at once, and then 500 bytes every second. Three of six uploads were reset after five to six minutes, though it had read 149,500 bytes in that time. At 1,000 bytes a second they came whole.

**Cause.** A caller resets a stream that has been given under 64 KiB of credit in five minutes. Credit follows the router's writes to the socket, and the kernel's grown buffers take those only in large steps.

**Next.** The rule exists since the caller's application may have left behind bytes that nobody takes. Ask the kernel whether that socket is still connected, as `LocalSocket.closeOnceRead` does, and wait while it is. Bounding our own socket's buffer would not do, since the reader's grows too.
