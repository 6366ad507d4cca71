# Two taps on Save left two copies on a phone

    Status: fixed
    Test: web/check pages

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** The first tap showed nothing, so the source tapped again.

**Cause.** The web page fetches all of a file before it gives it to the browser.

**Cure.** The row says that it is at work, and then that the file is saved. It takes no tap meanwhile, nor for ten seconds afterwards.
