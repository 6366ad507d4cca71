# Three liars that answered last kept the time in doubt

    Findings: new
    Status: fixed
    Test: WrongClocksTest

**How it showed.** With 12 honest routers and 3 relays that answered 300 ms late and 50 s wrong, a restarted router lacked the time for a quarter to over half of every second, and sent 140 packets a
second for as long as it was watched. Messages were slower, but they arrived.

**Cause.** The cure for [a paused machine](paused-machine-keeps-wrong-time.md) brought it. A doubt sends 14 pings, on new links, and the honest answers end it.
The liars' answers to the same pings were then three warnings in a row, which began the next. So they were counted twice: as votes that lost, and as news.

**Fix.** A ping that left before the time was last set or confirmed gives no warning. So one doubt cannot cause another. Liars can still cause one with the pings that a router sends anyway,
which are a round a minute, and at most one check and one follow-up in 5 s. It ends with the honest answers.

**An option that lost.** Letting any answer that agrees cancel the warnings of its round would stop those doubts too. But then one liar could hide a real pause.

**Cost.** None that was seen.

**Rerun.** The test, in virtual time, and [the runs for the other two](quick-liars-set-the-clock.md). The case was not played on real processes.

**Attacked.** A second reader saw the test fail without the cure, and read for another loop. A follow-up has four pings, and its honest answers clear the warnings, so late liars need three of those four. Nothing was found.
