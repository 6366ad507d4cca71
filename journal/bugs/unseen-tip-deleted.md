# `desk delete` erased a tip that nobody had seen

    Findings: B1, K6
    Status: fixed
    Test: DeskSafetyTest, TruthfulnessTest

`HostSync.delete` took all that was on the desk for what had been shown. So a tip that the page had fetched in the background, or that an
earlier `delete` had fetched in silence, was erased here and on the hosts. Without a network the command checked nothing.

Each letter now has a number that rises as letters arrive, and `desk list` stores the last one that it printed for each thread.
`JournalistStore.delete`, which both paths use, refuses a thread with a letter that is unread and came later. A list counts as showing, as
it does on the page: otherwise junk could be deleted only after saving it to a folder. The page's ticks carry the same number, and **Mark
read** no longer marks a letter that came after the tick.

A colleague's reply that was never shown now stops a deletion too, as it did on the page. `TruthfulnessTest` required the opposite, and that
a refused deletion succeed when it is repeated; it now requires a list between the two. The cost is one synced write for a list that shows
something new, and a new format of the desk.

Both of the review's stories about deleting were run again on real processes, and passed.

**Attacked.** By reading: numbers that are used again after a deletion and a restart, ticks on a page that updates itself, and a thread of several
pages. None erases a letter that was not counted. `desk list` previews only a thread's latest tip, but prints how many letters are unread, as the
page's question does, so that rule stays. A list that a script runs counts too.
