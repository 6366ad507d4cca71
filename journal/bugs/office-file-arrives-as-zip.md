# An Office file from the web page arrived as a ZIP

    Status: fixed
    Test: web/check pages

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** An .xlsx arrived as `file-2.zip`, so the journalist could not tell what it was.

**Cause.** The program learns which document a ZIP is by unpacking it. The page does not unpack.

**Cure.** A ZIP keeps its own ending if that is one of 14 known kinds of document. No other part of its name is sent, and the page shows the name before sending. It costs nothing.
