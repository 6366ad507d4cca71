# `share --new-link` printed a new link, and left the old one working

    Status: fixed
    Test: ShareTest.aNewLinkEndsTheOldOneHoweverItsFilesAreNamed, ShareTest.aNewLinkThatEndsNoneIsRefusedAndSparesOtherShares
    Found by: a model testing b664abbb

**How it showed.** The files were named in another order. The old link still gave them.

**Cause.** A share was found by the spelling and order of its paths, and nothing was said if there was none.

**Fix.** Each share lists the hashes of its files' real paths. `--new-link` gives up every share that has any of its files, before it reads them. It fails, and gives up none, if one of those is running or there is none.

Sorting the paths would not have covered a folder and its files, or a part of them, and would have renamed the shares on people's disks.

**Cost.** Another person's share of the same file is given up too, and the command says how many it ended. A share that b664abbb left has no list until it has run again, [so it is given up too](new-link-spares-an-older-share.md).
