# A very long pipeline to a slow reader is refused sooner

    Findings: new
    Status: not a bug
    Test: none
    Found by: a model testing the fixes to streams, at 4a8a884f

Of 9,000 messages that were written at once to a reader of 100 a second, about 1,000 got `no_capacity`, where bac96f4a delivered all. The refusal is explicit, and is the cost of [holding senders back](steady-reader-fails-its-stream.md): the longest pipeline fell from 96 s of the reader's work to 80. The changelog has the step.
