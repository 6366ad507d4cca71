# A full host never copied a removal, and went on admitting that journalist

    Findings: new
    Status: fixed
    Test: UnjudgedStoriesTest.aFullHostCopiesARemovalFromBehindMailThatItHasNoRoomFor
    Found by: a model that followed up a lead, at f14d457b

**How it showed.** In virtual time. `publish` could not reach a full host, and said that it would copy the roster from the others. Ten minutes later it still served the removed desk.

**Cause.** Past a record that it has no room for, a copier fetches only what may make room. The removal lay behind 400 letters. Only a client's visit would have brought it.

**Fix.** The copier then lists the roster's entries by themselves. They may use the disk's reserve, and a removal holds even unwritten.

**What it costs.** One listing a minute for each peer, while the host is full.
