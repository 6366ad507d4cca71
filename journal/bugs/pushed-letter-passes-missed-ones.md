# After an outage, a reader was shown a sender's later stream before its earlier one

    Status: fixed
    Test: OrderOfStreamsTest
    Found by: a model testing bcc6e46f, on real processes

**How it showed.** A reader's router lost its network for 30 s. Meanwhile a program sent to its drop, each message stored before the next, and went on with a new stream after its own router's restart. The reader was shown message 70, and then 16. Nothing was lost.

**Cause.** A letter names its predecessor on its stream, but a stream names none. So only `HostedFeed` keeps streams in order, and it did so only while it scanned. The drawn test failed on 12 of 20 seeds, and showed four ways.

| way | cure |
| --- | --- |
| Hosts push the first few missed letters, and only name the rest. The scan for those went ahead of the pushed ones | Named letters wait in the same queue |
| A pushed letter went ahead of a reading of the logs that was due, or of an earlier letter that only one host had pushed | It waits for that reading |
| A page of the logs that was cut short had later letters without earlier ones, since each host gives a share | It is put off, and the drop is scanned first |
| One host's listing was many seconds later than the other's, and had a letter whose forerunner neither had listed | Such a page is read once more |

With all four, 180 of 180 seeds pass. With the first two, 5 of 20 still came out of order.

A series could have had the planner wait instead. But a library may begin a new series after a clean end, and a new connection cannot tell an earlier stream that is acknowledged from one that it has not met. Each such stream would then wait for the whole backlog.

**What it costs.** A push can wait a round trip or two after a fault, or when two hosts have taken two letters in different orders, which is common while many senders write at once. That was not timed. After an outage, one page of letters may be fetched twice.

The cure [at first compared only seconds](next-stream-in-the-same-second-passes.md).

**Leads, by reading.** Two hosts' listings that are under 2 s apart still count as even. And a letter that waits for another copy of a keyed message holds up only its own stream. Neither has been seen to reorder confirmed mail.
