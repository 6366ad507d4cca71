# A router showed a failed message that another had long since found absent

    Findings: K38
    Status: fixed
    Test: HostedMailTest.norAtARouterThatHadReadTheNotesBefore
    Found by: a model reading the code, at bac96f4a

**Cause.** A run read the closing once, with the notes, and judged every later page by it, however long the backlog or a pause took. A parcel that it had met without a reader was exempt for good.

**Fix.** A parcel outside the closing's ranges is judged by a closing that is at most 5 s old, whether or not it was met before. That is within the slack of promise 1. It costs one short call for each 5 s of reading such a backlog.

The other two cases of K38 are [a bug of their own](no-room-for-a-closing.md).
