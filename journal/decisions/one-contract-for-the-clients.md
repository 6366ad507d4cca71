# One contract for the clients

2027-01-10.

**The problem.** A review of b664abbb found eleven faults in the libraries for Python and Node, two of which erased confirmed mail. Nearly all had one of three causes:
a message was in nobody's hands between the inbox and a handler; one queue or one count served all peers; or a failure was taken for proof.

## The contract

1. Nothing is acknowledged before the program has finished with it.
2. One peer's messages stay in order, and one peer cannot hold up another.
3. Memory is bounded, and every call ends.

| test | clients | router |
| --- | --- | --- |
| `ContractIT` | Java, Python, Node, and the web in Chromium | real |
| `LibrariesIT`: names, mailboxes, restarts | the three of the socket | real |
| `BacklogIT`: the guides' programs behind 5,000 messages | the same | real |
| `HandlersIT`, `SendsAndRequestsIT` | Python, Node | scripted |
| `RandomFaultsIT`: drawn cancellations, timeouts, errors, refusals and restarts | Python, Node | a model of the socket |

The drawn faults need a model, since a real router neither refuses on demand nor restarts in half a second. Their seed gives the steps, but the program's timers are real, so a run is not exactly repeatable.
They found two faults in the rebuilt Node library that the written cases had missed. Both let a stream's next message reach the program a few microtasks before the one that a `request` or a `for await` had taken. A wrong guess lay behind the first: that Node, which has no cancellation, need not lend a request's stream.

## Choices

| question | chosen | what lost |
| --- | --- | --- |
| Where does a message wait for its handler? | In the inbox. Its stream is lent to the responder | In the responder, with a hand-back at cancellation. That mends one path, and leaves two readers at once to erase each other's mail |
| A live message whose handler is cancelled | Its stream is dropped, and its sender is told | Showing it again, as a stored one is. Promise 1 allows a live message once |
| Does a stream's next handler wait for the last answer's receipt? | No. Answers queue behind each other, and acks follow their receipts | Waiting, as before. Once `not_found` no longer erases, the first question of an asker who has left would hold back all of its others for 30 days |
| When is a question erased unanswered? | At 30 days, by the router's `age`, after four failed tries | A time counted by the library, which a bot that restarts daily never reaches. Seven days: a bot that was away for a week would erase on one short outage of the asker's hosts |
| Order between one sender's streams, in `on_request` | None | Beginning them in the order of arrival. A library cannot tell a stream of `send`s from a request, so a request would wait behind the same peer's slow stream |
| A throwaway after its router's restart | The same address, from a secret in the library's memory | Refusing keys that the earlier address had used. The sender could then never settle an `unknown` |
| A request's stream after its timeout | Open, among the last 1,024 | Closed, with the late answer on a new stream. Nobody can open one to a throwaway |
| Shares of the router's window | Dynamic thresholds, for each peer | A fixed share for each stream. Eight dead peers fill it, and so do one dead peer's requests, which are a stream each |
