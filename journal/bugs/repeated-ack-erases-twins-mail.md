# An ack that is sent again after a restart can erase another router's stream with the same label

    Findings: new
    Status: fixed
    Test: HostedMailTest.norAfterARestart, norOneThatWasStoredAfterTheFirstAck
    Found by: a model testing the fixes to stored mail, at ea8e2c4c

Readers at two routers have each used the label 1. One acknowledges its answer, hears no reply, connects again and repeats the ack. Its own stream is gone, so the label now names the other's, whose `stored` answer is erased unseen.

**A first fix held while the router ran.** A run remembered the writer that each of its last 4,096 labels named, and showed another router's stream under a label of its own: `anAckThatIsSentAgainDoesNotNameAnotherRoutersStream`. It failed if the ack is repeated after a restart, or at a third router.

| option | why it lost |
| --- | --- |
| Refuse an ack of a reader's label until this connection has been shown it | An ack after a restart is documented to need no second showing. And with credit, the other's answer is shown first, and looks like one's own |
| Keep the label's note after its parcel is erased | `open` waits for all notes, and would read two days of them |
| With each such ack, write the label's digest, the writer and the time among the keys. A stream that was stored before another's ack of its label gets a label of the router's | It adds a write to each ack of an answer, and misses a stream that is stored between the ack and its repetition |

**Fix.** The last option, with routers in place of times: [a label names a stream only if it can mean no other](../decisions/what-an-ack-names.md). Otherwise the stream is shown under a label of the router's, and the ack gets `bad_request`. It costs one more write in each ack of an answer.

**A wrong guess.** At first a label that was used again where its earlier mail had been erased held at every router. Seed 10318 lost a message so, and it then held only at that one. [That lost mail too](old-ack-names-a-reused-label.md).
