# Records of confirmed messages were not weighed

    Findings: new
    Status: fixed
    Test: StreamMemoryTest

**How it showed.** An application sent 500 short answers on each stream. The peer gave every receipt, and acknowledged only one datagram.
One destination's streams then held 53 MB, against a limit of 15.

**Cause.** A datagram's record refers to each message in it, and dozens of short ones fit. A receipt released the message's budget, but the record
was [weighed](idle-streams.md) as if it held one.

**Cure.** A stream's weight counts each fragment that its records keep after the receipt. The same streams now hold 12 MB.

**Cost.** One more pass over a stream's records for each ACK. Only virtual time was run.
