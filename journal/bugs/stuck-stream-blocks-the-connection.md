# A connection's only stream could block it for 51 s

    Status: fixed
    Test: LabelledStreamsTest, ClientTest.aSendPassesAnotherStreamThatFillsTheWindow
    Found by: a model testing b664abbb

An application pipelined 12 MB on its only stream, and that peer's line failed. Its next `send`, to a live peer, and its `status` waited 51 s, where the socket's page says 10.

**The cause.** The router spared a connection's only stream, since it blocks no other. But the `send` that would open the other was among the requests that were not being read. Java's `Client` held such a send back itself, with the same effect.

**The cure.** An only stream is refused too, once requests are unread behind it and its peer's router has acknowledged nothing for 10 s. `Client` lets a send pass when a single other stream fills the window. A send that need not wait no longer stops the reading.

**The cost.** A program that pipelines beyond its window on one stream, to a reader that pauses for over 10 s, now gets `no_capacity` then, and not after 55 s. So does one whose drop accepts nothing for that long. The libraries and `Client` stay within the window.
