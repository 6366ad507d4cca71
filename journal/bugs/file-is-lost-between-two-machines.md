# A file was split between two machines, and whole on neither

    Findings: new
    Status: fixed
    Test: ChatTest.aFileThatOneMachineHasBegunArrivesWholeOnAnother, aFileThatNeverEndsCanBeClearedFromTheHosts
    Found by: a model testing the chat, at bac96f4a

**How it showed.** Ben quit while 20 MB were coming, of which he had been shown nothing, and moved to another machine. That had 58 of 77 parts, the first had 19, and no host had any.

**Cause.** Each part was acknowledged as it was saved, which erases it at the hosts.

**Fix.** `PendingAcks` lets no ack pass a part of an unfinished file. It follows the file across streams, since a sender that resumes opens a new one. A terminal shows that a file is coming, and a run that ends before it has come says so.
Erasing the file, or blocking its sender, releases it.

**Cost.** An unfinished file is fetched from its start in each run, so a reader needs one run that is long enough for it, and a drop needs room for all of it. Texts behind a file that never ends stay at the hosts too, so a second machine shows them again.
