# Long messages to offline addresses held up those to online ones

    Status: fixed
    Test: OutcomesTest.orAsSoonIfSuchMessagesHoldTheMemoryThatOthersNeed
    Found by: a model that tried to break lookups without verdicts, before their release

On real processes, applications wrote long messages to lists of which every second address was offline. Those to online addresses took up to 22 s, where they had taken 4 to 10. Up to 32 of 40 offline ones failed as `peer_full`.

**The cause.** [A message now waits for a record](../decisions/silence-proves-nothing.md) for its whole time, and holds its memory meanwhile. Others waited until the slowest streams were evicted, which blames the peer.

**The cure.** While that memory is short, a stream without a record asks all replicas, and ends as `not_found` once they have been sure twice. One that is evicted all the same says why it has no record.

On real processes, a list of 120 messages of 200 kB then took 6 s, as before the change, and not 36 (one run).

**What it costs.** A message then does not wait for an owner that has been gone for over a minute. Messages to addresses that went less than a minute ago still hold their memory, as they always did.

**That cure made another load worse.** After 200 messages of 25 kB to offline addresses, just enough of them ended to leave the memory free. The rest still counted as a backlog, and were no longer evicted, so the same application's next message waited 44 s. It had waited 15 s, and under 1 s before messages waited for records.
A transfer whose last lookup found no record now counts as no backlog. That message then took 0.6 s (one run). Short messages to offline addresses still count.
No test shows this second part: four tries in virtual time passed without the cure too, so which rule of admission held the message is not known.
