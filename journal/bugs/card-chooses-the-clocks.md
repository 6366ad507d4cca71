# One contact card let a minority set an unlisted router's clock

    Findings: new
    Status: fixed
    Test: WrongClocksTest

**How it showed.** In virtual time, an unlisted router on a line with 500 ms of delay had two cards, and six of fifteen clocks were a minute wrong. One card passed on only the liars' answers.
The router took their time and called it synchronised, on six seeds of six. Promises 1 and 3 rest on that time.

**Cause.** Each ping went through one proxy, and through a second only after 1.5 s. An answer that takes over 2 s is no sample. So wherever a call through the second takes over 0.5 s, the first decided alone whether a peer had a vote.

**Fix.** A ping goes through proxies in two subnets at once.

**Cost.** An unlisted router's pings are doubled, and go through up to four proxies until two are known to answer. A peer sees two of them ask together, which it could already bring about by answering late.

**What it assumes.** Two hostile proxies can still silence the peers that are asked through both, and a router with only one that works is in its hands, as in those of its own line. The quorum is then the only defence.

**An option that lost.** Timing each try apart would save those pings, but every verdict would have to await the second try, for 3.5 s.

**Rerun.** The test, on twelve seeds. No lying card was played on real processes.
