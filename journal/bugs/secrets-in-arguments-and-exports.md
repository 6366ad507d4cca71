# A tip's arguments showed to other users, and exported keys were in the clear

    Findings: K53
    Status: fixed
    Test: CommandsIT, SealedKeysTest
    Found by: a model reading the documents and the journal, at bac96f4a

**Arguments.** `tip send` runs for minutes, during which `ps` showed the newsroom, the files and the message. On Linux it now overwrites them first thing, as do `tip replies` and `desk reply`. They still show while the JVM starts, and on macOS. No program can keep them out of its shell's history, so the warning stays.

**Exports.** `keys export` to a file asks for a passphrase, and `keys import` asks for it again. With no terminal, or into a pipe, it encrypts only if `HOLLOWMERE_KEYS_PASSPHRASE` is set, since the guides had scripts pipe the keys into `age`. Old exports still open.

**Cost.** Argon2id with 256 MiB, once at each end.
