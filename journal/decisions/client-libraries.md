# Libraries for Python and Node, and a router inside a Java application

2027-01-10.

**The problem.** A bot on the bare socket had to know a page of rules: the 8 MiB of unanswered sends, credit, deadlines, labels that end. A reviewer's first one died on a message of 60 kB, by asyncio's limit on a line.

## Choices

| question | chosen | what lost |
| --- | --- | --- |
| What does `send` return? | A future, made at once, so the order of calls is the order of messages | A coroutine. Its message would go when it is first awaited |
| Which stream does it use? | One for each peer, until that ends | A new one whenever all have receipts. That spares one `peer_restarted`, but a drop keeps no order between streams |
| A message that a restart has cut off | It fails as `unknown` | Sending it again. The first test expected that, and was wrong: the old incarnation may have read it, so promise 1 forbids it |
| A reader that falls behind | The socket is always read. Beyond 64 MiB, live messages are dropped, and their senders are told | Not reading, as Java's `Client` does. It must read on whenever a reply is awaited, so a busy bot has no bound |
| An answer behind unread mail | Credit grows to 64 MiB while a request waits | A fixed 4 MiB, with which a handler that asks a question can wait for itself |
| Python's build | 45 lines of PEP 517, with nothing to download | setuptools, which pip fetches, so that an offline machine could not install it |
| npm from a git URL | A second `package.json`, at the root | `#path:sdk/node`. npm 11 parses it, and then looks at the root |
| A chat bot's input | JSON that names its recipient | Typed lines. An echo of a stranger's `/forget` would be carried out |

Java's `Client` runs the same cases, but has no handlers and does not connect again.

## Rates

Messages a second on one stream, with the same client at both ends. Eleven real routers and both clients shared two cores of a busy machine, so only the ratios mean much. Three runs each, in turn.

| | bare socket, in Python | Python | Node |
| --- | --- | --- | --- |
| 100 bytes, an ack for each message | 8,704; 17,630; 18,483 | 13,413; 13,523; 15,501 | 15,226; 17,417; 16,984 |
| 100 bytes, Python's acks of one turn joined | 18,646; 18,604; 16,054 | 15,970; 17,717; 17,438 | 17,990; 18,022; 17,723 |
| 100 kB | 62; 84; 87 | 73; 71; 79 | 80; 87; 78 |

By the medians, Python went from 77% of the bare socket to 94%, and has 87% for long messages. Node has 97% and 95%.

## Embedding

`RouterBuilder` replaces the two assemblies, in the daemon and in `ClientRouter`. `EmbeddedRouter` is the whole daemon, reached through its own socket, so mailboxes and every rule are the same code. A direct interface would save that socket, and be a second way to do everything.

It is a module of its own so that its jar can carry libsodium, and leave out the logger, the cleaner and the command line. The first test that it never calls `System.gc` passed with the call put back, since its heap never grew. The one in the tree fails then.
