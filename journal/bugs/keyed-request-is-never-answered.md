# A throwaway's keyed request is not answered when it is repeated after its router's restart

    Status: fixed
    Test: LibrariesIT.aThrowawaysKeyedRequestIsAnsweredWhenItIsRepeatedAfterARestart
    Found by: a model testing 1c967a92c

**How it showed.** A throwaway repeated `request` with the same `key` after its router was killed. If the first had arrived, each repeat timed out.

**The cause.** The mailbox confirms the repeat and hides it, as a key asks. Its bot knew only the first stream, which was dead, and nobody can open another to an address that is not published.
Before [a throwaway kept its address](keyed-resend-is-stored-twice.md), the repeat was answered, because it was handled a second time. That is worse for whoever gives a key, so that cure stays.

**The cure.** A mailbox knows which open stream began with each key, if its sender gave no other way to answer. A `send` with `answers` goes on the stream that has repeated the question. The key's digest includes its sender, so nobody else can get the answer.
That alone failed the test: the bot's first try went on the dead stream, and took 52 s to fail. So a stream that has been repeated is ended once an answer has been stuck there for 10 s.

**What it costs.** One entry for each such open stream. The bot is not told of the repeat, so the answer comes at its next try, and only if a repeat is open then. The libraries try after 5 s, 30 s, 3 minutes, and then more seldom.
