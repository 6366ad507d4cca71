# Failed mail that no connected reader is shown fills the quota

    Findings: new
    Status: fixed
    Test: RoomStoriesTest.aFailedMessageThatOneHostHadIsShownToTheReaderThatStays
    Found by: a model testing b664abbb

**How it showed.** Two hosts were paused for 70 s. Messages that had failed as `unknown` reached the third, and then all. A reader that stayed connected was never shown them, so they filled the quota, and `status` said "Read its mail".

**Cause.** A feed marked this run's parcel as met when its write began, and a failure never took that back.

**Cure.** A failure does, and sets the feed's place in each host's log back to where it was before the write. The feed then reads all three logs every 30 s, until a read has ended 70 s after the failure.

**What it costs.** Up to three more reads of the logs after a failure, each of which may list some names again.
