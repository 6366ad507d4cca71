# A tab that crashed left its address on the disk

    Findings: new
    Status: fixed
    Test: BrowseIT.aHostilePageGetsNoPacketPastTheProxy
    Found by: a model testing the clients, at 48c9be0a

**How it showed.** After `browse` had ended, a dump in `~/.config/chromium/Crash Reports` had the site's address and the page's path. A page can cause one by using too much memory.

**Cause.** Crashpad ignores both `--disable-breakpad` and `--user-data-dir`.

**Fix.** The browser's folders for settings, caches, dumps and temporary files are all the profile, which is erased. The launchers forbid it core dumps.

**Cost.** It does not see the user's own settings for fonts and themes.
