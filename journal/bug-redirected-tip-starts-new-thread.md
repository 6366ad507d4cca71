# `tip send --message - < file` began a new thread without asking for the phrase

    Findings: new
    Status: fixed
    Test: PromptsIT

**How it showed.** Suspected by a tester of the clients, from the code, and shown on real processes. The help says to give the phrase when asked. With the message in a file, which is the safe way to give it, nothing asked, and the tip went into a new thread.

**Cause.** Java has no console once standard input or output is redirected. No console was taken for an empty answer, which means a first message.

**Fix.** If standard error is a terminal, a secret is read from `/dev/tty`, with its echo turned off by `stty`. That serves a desk's passphrase too. With no terminal at all, `tip send` says that it begins a new conversation.

**Cost.** A script that is run at a terminal is now asked too. It sets `HOLLOWMERE_PHRASE` to nothing for a new conversation, as the guide to setting up now does.

**Rerun.** The test, and the same command at a terminal with a real network.
