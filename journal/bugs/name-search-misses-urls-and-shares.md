# The search for names missed addresses and shares

    Findings: new
    Status: fixed
    Test: HiddenMembersTest.plainTextIsSearchedForWhatLaterMembersGaveAway
    Found by: a model trying to break the fixes to cleaning, at c13698b6

**How it showed.** A shortcut in a ZIP had the author's name with `%20` in it, or `file://srv/Users/LOGIN`, and nobody was asked.

**Cause.** No digit could part a name's words, and no word could come before a home folder.

**Fix.** An escaped space or comma may, and so may a server, `/mnt/c` or `/var`. Escaped letters are still not decoded.

**Cost.** None.
