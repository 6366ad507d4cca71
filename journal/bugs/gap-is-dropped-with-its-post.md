# The chat did not tell of a lost message if the next post was discarded

    Findings: gap-is-dropped-with-its-post
    Status: fixed
    Test: ChatTest.aLossIsToldOfThoughThePostBehindItIsDiscarded
    Found by: a model reading the chat, after ca6302b1

**How it showed.** A private message expired unread, and the sender's next was to a group that the reader had blocked. Nothing said that anything was missing.

**Cause.** The notice was a mark on the next message, and a discarded post has no row.

**Fix.** A message with no words carries the mark instead. None is made if the sender is blocked, or the message before is known to have come.
