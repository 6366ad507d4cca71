# A revoked reader can see whether a private site is online

    Findings: K47, C11
    Status: open
    Test: InvitedReadersTest
    Found by: a model reading the documents and the journal, at bac96f4a

Every invitation has the secret that locates the site's record, so a revoked reader can ask floodfills whether it exists. Moving to a new address ends that. `aRevokedReaderCannotLocateTheRecord` shows it.

**Why one record cannot do.** A remaining reader may have been away since before the revocation. It must find a record from its invitation alone. Any other reader may be the revoked one, so that record's place must be known to no other reader. That takes a record for each reader.

These were worked through on paper.

| design | why not |
| --- | --- |
| A lease record for each reader | 160 bytes a second each, and a megabyte at each start for 64, through two small tunnels. It endangers promise 4, and marks the router to its guards |
| A new site secret at each revocation, handed to readers when they next call | One who does not call before the old record ends is locked out. Visitors keep invitations only in memory, so that is all of them |
| The same, with a small pointer for each reader, renewed hourly | It would work. It needs a new kind of record that floodfills keep for hours, through their turnover, and slots that agree on the secret without talking |

The last is the one to build.

**Tried: a lease record for each reader.** A prototype ran one `Publisher` for each, under that reader's secret. Simulated among 24 routers on fast lines, one run each:

| readers | sent until all can find it | that takes | sent afterwards |
| --- | --- | --- | --- |
| 64, in one record as now | 57 kB | 1.0 s | 0.3 kB/s |
| 8, each in their own | 202 kB | 1.2 s | 0.9 kB/s |
| 64, each in their own | 1,844 kB | 5.8 s | 7.5 kB/s |

With 64 a restart would miss promise 4 on any line under 330 kbit/s, and a guard could count the readers. With eight it would do. But every invitation that has been given out has the common secret, so that record must stay while any of them is valid, and the list does not say which those are. It was not kept.
