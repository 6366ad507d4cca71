# Sending again, as the program advised, doubled a tip

    Findings: B12
    Status: fixed
    Test: SendingAgainTest

**How it showed.** `tip send` was killed after its letter was stored. The source ran it again with the same message and files, and the desk got two tips.

**Cause.** A later visit took up the files, by their note, but always sealed a new letter.

**Fix.** A tip's memo has a tag of its text, keyed by the secret of its files, where the epoch was. A visit that finds a stored tip with the same files and tag offers that one again, and says that it had already arrived. `tip send`
prints its receipt before it deletes the note. Another text makes another tip: comparing only the files would have dropped it. The files' receipts are asked for again after the letter's, and no tip reuses files that it knows another may link to. At first only a confirmed tip's were exempt, and the search lost a file that way (seed 9402340): the earlier tip had been deleted at a host that was cut off.

**What remains.** A tip without files has no note, and is not recognised; nothing advises sending it again without first looking at the count. One with files whose only host is silent is [recognised by the desk](resume-needs-every-host.md).

**Cost.** While the note lasts, whoever has the phrase can test a guess at the text, besides reading the files. One more round trip for a tip with files. Files are uploaded again if the text is changed after its letter may have arrived.

**Rerun.** The case on real processes, where the desk got one tip. My first sentence for it, "was not sent twice", read as "was not sent" to that check, and was reworded.

**Attacked.** By reading. A tip without files that is sent again on a later visit is a second tip, but its source was told that the first may have arrived, and how to find out. For a desk that still holds the tombstone
of files that are taken up, see [shared files](shared-files.md).

## A text alone

No program repeats one. Within a visit the same item is offered again. On a later visit a person writes it again, after an error which said that it may have arrived, and that the count of stored messages will tell. Promise 1 allows exactly that.

Neither end can safely treat equal words as one message. The source's program would need a tag of the text that the phrase alone opens, so whoever took the phrase could test guesses at every short message, and the guide promises that the phrase opens none.
A desk would drop a confirmed tip whenever a source repeats a question, as they are told to if a reply may have been lost. Files are different, because one upload's key shows that it is the same attempt.

A second reader agrees that this is no fault: each of the two tips was sent by a person, who had been told that the first may have arrived, and neither end can tell that from a question that is asked twice.

**That was wrong for a page that is reloaded,** which tells its source nothing. See [the later cure](left-tab-doubles-a-tip.md).
