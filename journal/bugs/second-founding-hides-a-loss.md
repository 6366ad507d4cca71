# A second founding hid the loss of every disk

    Findings: K37
    Status: fixed
    Test: LossWarningTest.aSecondFoundingFromAFileThatWasNeverPublishedIsToldOf
    Found by: a model reading the journal, at bac96f4a

A copy of the file `roster` from before the first `publish` founds empty hosts for 35 days. If all their disks had been lost, they opened again with no break.

**Fix.** A founding is dated: `unbroken_since` is minus its time, and hosts inherit that as they do a break. A desk remembers when it first saw the group serve, and warns of a later founding that two hosts agree on. Earlier programs take a negative time for none.

**Sources.** A source remembers nothing, so it cannot tell a second founding from the first. Calling every founding a break would warn every source of a new newsroom for a month.
So one who finds nothing under their phrase is told when the hosts were founded, for as long as earlier mail would have been kept. One who has written again since is only shown how many of their messages are stored.

**The founding's time in the invitation** was weighed later, and not built. `init` writes the invitation before any founding, and both foundings begin from that same folder.
So a source with that invitation gets the same bytes from hosts that were founded again as from hosts that were first started late. It would help only with an invitation that is made, and published, after the first `publish`, and needs a new version of a format that is in print.

**Nothing more can be told (K67).** Take a source whose tip was lost before a second founding, and one who made a phrase and has not sent anything, at a newsroom that was first founded at that same time.
A phrase has no date, the source's program keeps nothing, and the hosts are the same in both. So both are told the same, and "your mail was lost" would be false for the second. Only the person knows when they wrote, and the founding's date lets them compare.
The loss itself takes every copy.

**A second reader, a model that wrote none of it: that holds for today's phrases, and not for every design.** The second source exists only because a phrase is drawn without asking the hosts. One that was drawn after reaching them could have a few bits of their founding's time, and a later founding would then show.
That needs a new kind of phrase, helps no phrase that is already written down, and lets whoever finds one test which newsroom it is for. So the date is the better answer. Nothing brings the mail back.
