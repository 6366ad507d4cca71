# Two programs that send one upload at once share its files

    Findings: new
    Status: open
    Test: SendingAgainTest

If a source sends the same unfinished files from two programs at once, both tips link to one copy. Should a journalist delete the first in
the very seconds in which the second is sent, the second is confirmed and its files are erased; the desk says so, and the source's next visit does not count that tip as stored.

This is what is left of [the race over shared files](bug-shared-files.md). One program can also get there, if the only host with the whole files and
the first letter loses its disk after a desk has fetched them.

A check before the letter cannot close it, since a program can be paused after any check. Each side would have to write first and read
afterwards, as in Dekker's algorithm. The desk would have all hosts confirm the letters' tombstones, then fetch, and then erase the files.
The source would store the letter, and then look for a tombstone in their own boxes. That needs listings of boxes to show deletions. A host
can forge such a tombstone, so the source could only withhold "Sent", and must not send again unasked. It has not been tried.
