# A long bridge file lost its proxy without a word

    Findings: new
    Status: fixed
    Test: BridgesTest
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

**How it showed.** By reading, and then in the test: a card, 80 kB of comment in Cyrillic, and a proxy. The file was accepted, and the proxy's line was never read.

**Cause.** It was cut after 64 KiB and one byte, and the limit was then checked in characters.

**Fix.** `SmallFiles.read` gives all of a file, or fails.
