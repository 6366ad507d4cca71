# An earlier release opens an upgraded mail file, and shows acknowledged mail empty

    Findings: new
    Status: fixed
    Test: ErasedMailTest.theFirstChangeGivesAnOlderFileAVersionThatEarlierReleasesRefuse
    Found by: a model testing b664abbb

**How it showed.** A one-copy mailbox was upgraded, some mail was acknowledged, and the router went back to 4498513b. That showed acknowledged messages with no text, and a resend of one as new.

**Cause.** The records had a new meaning, and the file had kept its version. The same held for a host's `store.db`.

**Cure.** Both now have version 4, which every earlier release refuses. A file of version 3 opens as it is, and gets the new version within its first change. So reading it needs no room, and no crash can leave new records under the old version.

**What it costs.** There is no way back to b664abbb for a mail file or a host's folder that has been written to, a newsroom host's included.
