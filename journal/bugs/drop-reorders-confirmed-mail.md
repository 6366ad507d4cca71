# A drop showed a sender's next message before earlier ones that were stored

    Status: fixed
    Test: DropStoriesTest.aSendersLettersOfOneSecondAreReadInOrderThoughTheyCameFromTwoConnections
    Found by: a model testing ddc8b6ed

A named sender waited for all its receipts, closed, opened again and sent on. In one run of three, the reader was shown 69, 330, and then 70 to 329. With 60 connections of three short texts each, on real processes, the order went back 75 times.

**The cause.** A drop is read in the order of its letters' times. A time is a second and a count, and each connection counted from 0. On a fast network, the next connection wrote within the same second.

**The cure.** The router goes on with the count of the same sender and drop. Milliseconds in the time would show hosts the sender's clock, and so would waiting for the next second. One count for the whole router would link its senders.

**The cost.** Hosts can tell that two callers within one second were one sender. Streams of two routers, or of a restarted one whose clock has gone back, still interleave only roughly by time.
