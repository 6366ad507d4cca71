# A message that had got its turn was ended for overflow memory

    Findings: new
    Status: fixed
    Test: ReceiveBufferTest

**How it showed.** A message had one fragment in [the overflow memory](hoarded-receive-memory.md), and was then reserved in full. When others filled the overflow memory, it was the first to be ended, which freed 1 KB.

**Cause.** It stayed in the queue of that memory until it was whole.

**Cure.** Once it is reserved, its fragments are charged to the usual memory, as if it had been reserved from the start. That costs nothing. Only virtual time was run.
