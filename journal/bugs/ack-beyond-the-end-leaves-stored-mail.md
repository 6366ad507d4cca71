# An `ack` beyond a stream's end left stored mail that it was said to cover

    Status: not a bug
    Test: ReadingTest.norKeyedMailThatNobodyHasBeenShown, norWhatItsRouterHasStoredAndNotShown
    Found by: a model testing 75ea9951, on real processes

**How it showed.** The socket's page said that such an ack covers what is stored, shown or not. It got `ok`, but a stored message that nobody had been shown came to the next connection, in two runs of two. Nothing was lost.

**Cause.** The sentence was wrong. It came with [the cure of a loss](ack-covers-later-mail.md), as a warning, and was never released. b664abbb says "Acknowledge only what some connection was shown", and spares the same mail.
`Acks.mostShown` cuts the ack down where the router knows what was shown, and a keyed message that has no pick cannot have been shown.

**Why the code stays.** To match the sentence, the router would have to erase confirmed mail that it knows nobody has read, on a request that can only be a mistake. That turns bad input into a loss.
Nor can it refuse such an ack: an honest one looks the same once its message has expired. The page now has the released rule again, and says what is covered. Two tests hold the code to that. They passed from the start.
