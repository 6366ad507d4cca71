# A reader's first mail can wait 10 s for a silent host

    Findings: new
    Status: fixed
    Test: ThirdHostWaitTest.norAfterAnAckThatPassedAKeyedMessage
    Found by: reading, after a chat had shown nothing for 10 s after `open`

**How it showed.** A run acknowledges a backlog of keyed mail by its last message, and ends before it has swept that. A chat that is closed at once does so. If a host is silent at the next start, all mail comes 10 s late, once. Nothing is lost.

| from the reply to `open` to the first new message, simulated | all hosts answer | one is silent |
| --- | --- | --- |
| Each old message had its own ack | 4.8 s | 5.0 s |
| One ack passed the other | 6.0 s | **16.0 s** |

It fits [the one run that broke R90](seen-once.md), on cores so crowded that a first contact was slow. That run's record was not read again, so this is a likely cause and no proof.

**Cause.** An ack that only passes a keyed message counts against the skips, and a liar may hide one. So `Reading.takePage` lists at all three hosts first, and the third gets 10 s. The whole page waits, though only that stream is in doubt.

| cure | what is wrong with it |
| --- | --- |
| List at two hosts | One liar could then withhold a message from a whole connection, though both other hosts answer |
| Let only that stream wait | Letters that wait are fetched again, so a long backlog would be fetched twice with no host down |
| Have the store's client suspect a host that has not answered since the run began | An ack under a carried label would lose its 10 s too, and a host that is only slow might never be heard again |

**Cure.** If the router has heard nothing from a host since the run began, the reader lists at two, and gives the third 2 s more. That listing goes on in the background for its 10 s.

**What it costs.** One more listing. A host whose first answer takes that long counts as silent, so [a liar](liar-beside-a-silent-host.md) can then withhold a message from that connection.
