# The guide's chat bot hung under a backlog, and lost what lay in its pipes

    Status: fixed
    Test: BotTest

**Found by** a model testing b664abbb, on real processes.

**How it showed.** The bot of the guide met 400 waiting texts. It and the chat both blocked in writing to their pipes, for good. After three starts about 25 were answered, and 280 were never given to it again.

**Cause.** Two bounded pipes in a cycle: the chat took a line only on the thread that was waiting to write. And a message counted as read once it was in the pipe.

**Cure.** With `--json` the chat reads its input ahead, up to 48 million characters. That is the longest answer to every message that a page and a pipe can hold, since it carries out lines before it shows more mail once 4 million wait.
With the new `--ack`, a message stays unread until the program says that it has dealt with it. The guide's bot uses it.

A thread for writing in the guide's example would have cured only that example. `--ack` cannot be the default, since a program that does not know it would be given all its mail again at each start.

**What it costs.** One more commit for each message. A bot that is stopped between an answer and its ack answers twice. Without `--ack`, what lies in the pipe of a program that is killed is still only in `/history`.

**With it,** a bot now gets `stored` also for a message that its reader has answered before any receipt came. That was a lead from reading, which the test showed.
