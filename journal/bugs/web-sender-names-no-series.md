# A web application's messages could pass each other in a mailbox

    Status: fixed
    Test: web/check sdk
    Found by: a model, reading what [the cure for two bots](two-bots-wait-for-each-other.md) had left out

**How it would show.** `sdk/web` promises order, and takes a new stream after a failure. A mailbox's handlers served the two streams side by side, and one with hosts could show [a failed message after later ones](unknown-message-is-overtaken.md). Neither was run for this library.

**The cause.** Its streams named no [series](../decisions/series-of-streams.md).

**The cure.** They do, and withdraw what has failed since the last receipt. The test sees that a real mailbox takes them for a series. It does not see the numbers.

**The cost.** A stream's first message has 29 bytes more, and a peer whose last message failed is remembered.
