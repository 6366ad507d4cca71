# A host that was full when a tip was fetched kept it for good

    Findings: new
    Status: fixed
    Test: OverdueStoriesTest.aHostThatIsFullWhenATipIsFetchedErasesItAtItsDate
    Found by: a model testing the hosts' fixes, at 54b08ef2

**How it showed.** A host with 7 MiB free kept a fetched tip of 6 MB past its date. After a restart it never caught up, though that room was all that it needed.

**Cause.** It had refused the fetch mark, so its policy kept the letter.

**Fix.** Marks may use the reserve. And a host that lacks the room to catch up erases what is gone from every donor at once, as it would have done at the end.

**What it costs.** A journalist's marks can take a full disk's reserve down to 1 MiB.
