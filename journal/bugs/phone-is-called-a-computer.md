# The web page calls a phone "this computer"

    Status: fixed
    Test: PhoneWordsTest

**Found by** a model testing b664abbb, in Chromium.

**How it shows.** About twenty of the sentences that the page shares with the program say "this computer".

**Cure.** They say "this device", as most of their translations already did. The changed translations are model-translated.
