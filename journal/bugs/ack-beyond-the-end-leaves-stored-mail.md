# An `ack` beyond a stream's end leaves stored mail that it is said to cover

    Status: open
    Test: none in the tree
    Found by: a model testing 75ea9951, on real processes

**How it showed.** The socket's page says that such an ack covers what is stored, shown or not. It got `ok`, but a stored message that nobody had been shown came to the next connection, in two runs of two. Nothing is lost.

**Cause.** By reading, `Acks.mostShown` cuts the ack down to what has been given out, and keyed messages that were never shown are not marked as done.

**Next.** Show it in `mail.facts`, and decide which of the two should hold.
