# A monthly cap is a line that narrows

**Problem.** A volunteer on a metered server could limit only the rate. 1 TB a month is 1.5 Mbit/s each way, so a safe `up-kbit` made a fast server a slow relay, and left most of the allowance unused.

**What makes it hard.** Refusing tunnels is not enough by itself. A tunnel reserves 5 kbit/s, but may carry whatever the line has free for ten minutes: on a gigabit line, 150 GB after the last one was accepted.
Promise 5 forbids dropping its cells. These options were weighed by that arithmetic; only the last was built.

| option | verdict |
| --- | --- |
| Run at full speed, and sleep once the cap is spent (Tor's hibernation) | Anyone can spend 1 TB in 70 minutes, and take the relay, and someone's guard, away for the month |
| Refuse builds while over the month's pro-rata share | Overshoots by up to the 150 GB above, and then refuses for days |
| Pace at what is left, divided by the time left | Never overshoots, but is the slow relay again, and fast only in the last days |
| **A token bucket whose balance sets the width of the line** | Chosen |

**Design** (`MonthlyCap`). 99% of the cap is released evenly, one day ahead. The relay offers the rate that would spend its balance in an hour, counting at most a day's worth: 24 times the even rate.
The core is told only that rate (`Router.limitUplink`), and does what it does on any narrow line: it reserves half, refuses other builds, states the rate in its router info, and makes best-effort cells wait for credit.
The pacer never goes under what accepted tunnels need, or under 200 kbit/s. Under endless demand the rate settles at the even one, and 98 to 99% of the cap is used (`MonthlyCapTest`).

- Both directions count, since that is safe under either kind of bill.
- The month follows network time, so a wrong clock at boot frees nothing.
- The totals are saved for each ten-thousandth of the cap. Charging a worst case at each unclean start would be exact, but would show operators traffic that never was.
- A router that does not relay saves no totals. They would show a seized disk how much its owner sent.

**What it costs.** Whoever loads a capped relay can bring it down to its even rate, and so lower its weight in paths, for as long as he pays for that rate. Its stated capacity shows, to a factor of two, that it has been busy.
Received floods count and cannot be stopped, so they can make it refuse everything.
