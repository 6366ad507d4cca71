# `keys export` in a script writes the key unencrypted, in silence

    Findings: new
    Status: fixed
    Test: OperatingIT
    Found by: a model reviewing 4498513b

With no terminal, an empty variable or a pipe, there was no passphrase, and the command took that for a choice. It now refuses all three without `--plain`. A pipe is no exception, since `> FILE` looks the same.
