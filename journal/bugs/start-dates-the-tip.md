# A source's program called the newsroom as soon as it had started

    Findings: new
    Status: fixed
    Test: WaitOptionTest, PagesTest, CommandsIT, PagesIT

**How it showed.** By reading. `tip send` started, sent and ended within seconds. Only the threat model said to let the program run before and after, and `tip send` gave no way to.

**Harm.** A contact card or a guard sees the program start, with the source's IP address. A host, or a floodfill that gets the lookup, sees the call. Whoever is both [matches the two](second-machine-matches-times.md).

**Fix.** The program joins, and then waits for 30 s to 5 minutes, drawn uniformly, before its first lookup. It has to be the first call that waits, and not the sending: the visit has one destination, so a host links the tip to that call. In a terminal it also stays for up to 2 minutes afterwards.
`tip replies` and the page do the same, since their calls date a visit just as well. The page counts down, goes on by itself, and offers to stop waiting behind a question. `--no-wait` and `--testnet` skip it.

**What it gains.** The call used to be placed within about 10 s of the start, and now within 270 s, so about 27 times as many starts could be its. That is arithmetic, and not a measurement. It gains nothing while under one source starts in five minutes,
nor against a guard that watches the cells themselves, which is the attacker at both ends that the threat model does not claim to stop.

**Cost.** A mean of 165 s before each visit, and 60 s after one in a terminal.

**What lost.** Ten minutes or more would also cure [a card of one visit seeing the next](earlier-visit-dates-a-call.md). But a source may be at a borrowed computer, and a wait that most people skip protects fewer. An exponential wait hides more for its mean, but cannot tell a person how long it may take.
The page does not stay after **Quit**: whoever presses it may need the program gone, and the time between "Sent" and Quit is already the person's own.
