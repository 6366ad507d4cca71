# A Node mailbox stopped after 4 MiB if it made a request during a restart

    Status: fixed
    Test: SendsAndRequestsIT.nothingIsWrittenBeforeOpenThoughRequestsComeAllTheTime
    Found by: a model testing b664abbb

A connected reader was shown 42 of 100 held messages, and then nothing, with no error.

**The cause.** The library put a new connection to use before it had written `open`. A request then wrote `credit` first, the router refused it, and the library counted 60 MiB as given.

**The cure.** A connection is put to use in the same turn in which its `open` is written, as in Python. Credit is also given 4 MiB at a time.

**The cost.** None.
