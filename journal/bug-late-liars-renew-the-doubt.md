# Three liars that answer last keep the time in doubt

    Findings: new
    Status: open
    Test: WrongClocksTest

In a network of about fifteen subnets, three peers that give a wrong time, and answer last, put a router's time in doubt again and again.
It lacked the time for a quarter to over half of every second, and messages were slower, but they arrived.

**How it showed.** With 12 honest routers and 3 relays that answered 300 ms late and 50 s wrong, a restarted router sent 140 packets a
second for as long as it was watched. When all had restarted, opening two destinations and sending a message took 2.7 to 7.2 s, where it
took 2 s with one liar. Two liars could not keep it up, and nor could 8 beside 24 honest routers.

**Cause.** The cure for [a paused machine](bug-paused-machine-keeps-wrong-time.md) brought it. A doubt sends 14 pings, on new links. The honest answers end it.
The liars' answers to the same pings are then three warnings in a row, which begin the next. Nothing limits how often.

**To try.** Count no warning from a ping that was sent before the last doubt ended.
