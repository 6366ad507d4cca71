# The link that a newsroom publishes was refused as an invitation

    Status: fixed
    Test: web/check pages

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** `https://…/#hollowmere:invitation:…` got "it does not start with hollowmere:invitation:".

**Cause.** Only the address bar and the reader of QR codes took the fragment.

**Cure.** `Invitations` does, for both pages and every command. The rest of the link is ignored, and never fetched.

**With it,** four wordings from the same visit: a text no longer shows "0 bytes of 0 bytes", a short invitation no longer "ends in the middle of a byte", a GIF is no longer told that it is no still picture, and
"Use another phrase" no longer blames a reload. The desk now says under which name it saves a file. A phone is no longer called a computer. `web/check pages` has a test for each.
