# `tip send` under `timeout` in a script stopped without a word

    Findings: new
    Status: fixed
    Test: PromptsIT

**How it showed.** Found by the second reader of [the cure that asks at the terminal](redirected-tip-starts-new-thread.md), on real processes. A script at a terminal ran `timeout 8 hollowmere tip send --message - < file`.
It printed nothing and sent nothing until its time was up, against T18. Before that cure it did not ask, and went on.

**Cause.** `timeout` puts its command in a process group of its own. The kernel stops a group that is not in the foreground when it changes the terminal's settings, and no shell was there to resume this one.

**Fix.** `/dev/tty` is used only from the foreground. Otherwise a command does what it does with no terminal.

**Cost.** A redirected `tip send` that is started as a background job begins a new conversation, and says so, where it waited for `fg`.

**Rerun.** The same case, on real processes.
