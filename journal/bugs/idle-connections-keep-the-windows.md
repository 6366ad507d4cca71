# Idle connections that had each posted 40 kB slowed every other upload

    Findings: new
    Status: fixed
    Test: ReceiveWindowTest.aCallerReservesAtMostThreeTimesWhatItUploadsHoweverItSplitsThat
    Found by: a model testing bcc6e46f

**How it showed.** Thirty connections each posted 40 kB to a hidden site, and stayed open. Another visitor's upload of 6 MB then took 24 s, and not 2.5.

**Cause and cure** are those of [the leak in the same credit](opening-credit-shows-other-uploads.md): each connection held a sixteenth of the site's memory for windows.

**What is left** is b664abbb's rule. Each of them still holds 120 kB, which together is most of a hidden site's 4 MiB. In one run on three busy cores the upload then took 9 s, and 2.8 and 4.3 before they came.
Only a frame that gives credit back could free it.
