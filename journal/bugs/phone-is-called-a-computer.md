# The web page calls a phone "this computer"

    Status: open
    Test: PhoneWordsTest (expected to fail)

**Found by** a model testing b664abbb, in Chromium.

**How it shows.** About twenty of the sentences that the page shares with the program say "this computer".

**What is left to do.** Say "this device" in each, in seven languages. The harness and several tests match some of them.
