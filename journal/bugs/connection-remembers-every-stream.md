# A reader's connection keeps rows for every stream that it was ever shown

    Findings: new
    Status: fixed
    Test: ReadingTest.aConnectionForgetsStreamsThatHaveLongBeenErased
    Found by: reading

**How it showed.** It was not run into. A reader that stays for months would fill the router's disk with its index, at two rows a stream.

**Cause.** The run forgets what is 32 days behind the floor, and a connection's `Progress` forgot nothing.

**Cure.** It forgets at the same time. The floor passes no stored letter, so those rows are about erased ones.

**What it costs.** Nothing that was measured. One row for each label of the reader's that has had mail still stays, since no connection may be shown two streams under one label.
