# A wrong wall clock made a mailbox store a key twice

    Findings: A5, H13
    Status: fixed
    Test: WrongClockIT

**How it showed.** A message was sent again with its `key`, a minute after the first time, and stored twice. In between the machine's clock had been set forward by more than eight days.

**Cause.** Keys were dated and swept by the wall clock.

**Fix.** They use the network's time at the message's arrival, when it is always synchronised.

**Cost.** None. Keys that an earlier version dated by a slow clock are still swept early, once.

**Rerun.** The review's `wrong_clock` and `record manners`, on real processes.

**Attacked.** By reading: no other use of the wall clock is left in a mailbox's keys.
