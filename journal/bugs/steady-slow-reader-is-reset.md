# An upload to a reader of 500 bytes a second was reset

    Status: fixed
    Test: SpliceTest.norIsOneToAReaderOf500BytesASecond, SpliceTest.anUploadThatNobodyReadsEndsWithinFiveMinutesOfItsApplication
    Found by: a model testing b664abbb

**How it showed.** A served program read 20 MB at once, and then 500 bytes every second. Three of six uploads were reset after five to six minutes, though it had read 149,500 bytes in that time. At 1,000 bytes a second they came whole.

**Cause.** A caller resets a stream that has been given under 64 KiB of credit in five minutes, since its application may have left behind bytes that nobody takes. Credit follows the router's writes to the socket, and the kernel's grown buffers take those only in large steps.

**Cure.** The router first asks the kernel whether the application still holds its socket, and waits while it does.

**Cost.** A site that reads nothing keeps the connection until the application gives up, as with TCP. Only Linux tells, and only of an application in the router's own network namespace. Elsewhere, and once the application has closed its socket, the old rule holds.
