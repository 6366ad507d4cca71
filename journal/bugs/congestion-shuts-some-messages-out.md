# Lasting congestion times out long messages, and keeps new streams out

    Findings: K55
    Status: not a bug
    Test: TransferPacingTest.norDoesOneWhoseLineNarrowsAfterwards, StreamAdmissionTest.openStreamsDoNotKeepEveryNewOneOutForMinutes (both expected to fail)
    Found by: a model reading the journal, at bac96f4a

Each is an explicit failure or refusal while more is offered than the path carries, so the five promises hold.

| how it shows | tried | result |
| --- | --- | --- |
| An accepted long message times out if the rate then falls | Nothing more | The test's line narrows to 5 kB/s after 1 MB was accepted. [No rule of admission can foresee that](transfers-overtaken-by-congestion.md) |
| A sender of only long messages waits while queues are reported | Admit a transfer at half the rate of conversations, if none is under way | Four cases of `TransferPacingTest` fail. In a crowd every newcomer has none under way, which is how [surges stalled conversations](surge-stalls-conversations.md) |
| Open conversations that exceed the rate keep new streams out, which get `no_capacity` after 30 s | Let one start every 8 s | Seven cases of `StreamAdmissionTest` fail. They require that conversations under way come first |

Neither was kept: each gives one message what it takes from another, and reverses [a decision](../decisions/conversations-before-transfers.md) that was measured. An application that asks for the same peer three times already gets a stream every 4 s.

**A second model, reading it at 15300e78, agrees.** The test's megabyte needs 200 s, so promise 1 demands that it fail. The other two rows choose who is refused when not all fit, and nothing that they refuse was accepted. Another choice is possible, but would refuse as much. The tests stay, to show what this one costs.
