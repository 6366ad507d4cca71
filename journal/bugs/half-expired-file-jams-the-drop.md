# A file whose start had expired kept the mail behind it at the hosts

    Status: fixed
    Test: ExpiredMailTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** The reader was online and had 22 later files whole, but they filled the drop, and another contact got `peer_full`.

**Cause.** No ack passes a part of an unfinished file. The bound on that counted the file's own bytes, and not what waited behind them.

**Cure.** The bound counts all that waits for its ack, by stream. And a file is not held at all if its parts [say that its first has expired](expired-message-leaves-no-gap.md), and that one is not here.
That the last part has come is not enough, since the first ones may be in a stream that has yet to come.

The sender had [a fault of the same kind](slept-file-is-called-stored.md).

**What it costs.** About 40 bytes of memory for each message that waits.
