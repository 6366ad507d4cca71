# Simulated routers found stamps twice as fast as real ones

    Findings: new
    Status: fixed
    Test: StandInCryptoTest

**How it showed.** By reading. The stand-in's stamps were evenly spaced, so a search took half of 2^effort tries on average, and never more than all of it. With the real hash it takes 2^effort, and one in seven takes over twice that.
So every simulated sender could pay 23 bits in 35 s, which a real one fails to do one time in five.

**Cure.** The stand-in draws the distance to each better stamp as the real hash would. Both suites take the same test.

**Cost.** Figures of simulated crowds from before this are a little too good. The pace is the same in both: with the daemon's compiler 2,048 tries took 1.0 to 1.3 ms of their 5 ms.
