# A file that was too large was left out without its name

    Status: fixed
    Test: web/check pages

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** For one video of 6 GB the page said to send "them" in several messages, and gave 5.4 GB as the limit, where its help says 5.

**Cause.** One file got the sentence for too many.

**Cure.** It has a sentence of its own, which names it and says that the others are still attached. Several files that pass the limit together still get the exact figure, 5.4 GB.
