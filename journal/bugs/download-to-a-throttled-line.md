# A download to a line that had just been throttled was reset

    Status: fixed
    Test: LongMessageTest.ofShortMessagesOnlyAFirstAllowanceIsAcceptedBeforeTheFirstAnswer, BurstsTest.alsoOneThatJustCountsAsBroadband
    Found by: a model testing bcc6e46f

**How it showed.** On real processes, a visitor had stated 5 Mbit/s, and its line was throttled to 160 kbit/s. A download of 1.5 MB was reset after 47 s. With 2.9 Mbit/s stated it arrived whole.

**Cause.** [For speed](../decisions/byte-streams-in-one-flight.md), a sender accepted 1.25 MiB for a lease with the broadband bit, in place of 256 KiB. That bit is an old reading of the owner's uplink. The same allowance let [twenty uploads](twenty-uploads-starve-one.md) overfill a line.

**The cure** is to take that change back. It was `b86feedf`.

**What it costs.** A download of over 256 KiB waits a round trip more at its start, as at b664abbb. There 1 MiB by SOCKS took 2.3 to 3.0 s, against 1.5 to 2.1 with the allowance. It was not timed again.
