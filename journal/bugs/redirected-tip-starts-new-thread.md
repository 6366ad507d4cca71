# `tip send --message - < file` began a new thread without asking for the phrase

    Findings: new
    Status: fixed
    Test: PromptsIT

**How it showed.** Suspected by a tester of the clients, from the code, and shown on real processes. The help says to give the phrase when asked. With the message in a file, which is the safe way to give it, nothing asked, and the tip went into a new thread.

**Cause.** Java has no console once standard input or output is redirected. No console was taken for an empty answer, which means a first message.

**Fix.** If standard error is a terminal, which only Linux can tell, a secret is read from `/dev/tty`, with its echo turned off by `stty`. That serves a desk's passphrase too. Otherwise `tip send` says that it begins a new conversation, unless it is given `--json`.

**Cost.** A script that is run at a terminal is now asked too. It sets `HOLLOWMERE_PHRASE` to nothing for a new conversation, as the guide to setting up now does.

**Rerun.** The test, and the same command at a terminal with a real network.

**Attacked.** On real processes, in 15 ways under a pseudo-terminal: pipes, `setsid`, `nohup`, `timeout`, background jobs, and Ctrl-C, Ctrl-D and Ctrl-Z at the question. [Under `timeout` it stopped without a word](background-send-stops-unasked.md).
With standard error redirected too, it does not ask, and it said untruly that there was no terminal. That sentence and the guide are mended. The echo is always turned on again, but is not turned off again after Ctrl-Z and `fg`.
By reading, no test of `./check` can be asked unawares, since each gives its commands a file or a pipe as standard error, or a terminal of their own.
