# An address with memory of its own reset the 43rd stalled reader

    Findings: new
    Status: fixed
    Test: ReceiveWindowTest

**How it showed.** Found by a tester of the clients, as a lead. [The protocol](../../docs/protocol/byte-streams.md) says that it takes 64 stalled readers to reach the limit at which streams are reset. An unlisted router's address reached it with 43.

**Cause.** Such an address has 8 MiB for windows, where the two limits add up to 12. `Quota` scaled both down by a third.

**Fix.** The first windows keep their 4 MiB, and the growth of windows gets the other 4.

**Cost.** A lone window of such an address grows to 1.06 MiB, where it grew to 1.40. An upload to it that only the window limits is a quarter slower, by arithmetic. Downloads from it use the visitor's window. Nothing was run on real processes.

**Attacked** by a second reader, who only read the change and checked its arithmetic. Nothing was found.
