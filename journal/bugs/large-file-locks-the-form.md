# A large file locked the form for minutes

    Status: fixed
    Test: web/check pages

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** For 3 GB of an unknown kind, Send was disabled for 110 s, with no progress and no way to remove the file.

**Cause.** A file is read three times before its row appears.

**Cure.** Its row has a bar and a button from the start, and the program stops reading a file that has been taken off. The reading is no faster.

**What it costs.** The page asks the program for its progress every 0.4 s.
