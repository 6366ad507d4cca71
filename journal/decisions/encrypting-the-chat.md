# Encrypting the chat's file

**The problem.** `grep` found messages, names and cards in `chat.db`, although a desk has a vault.

**Chosen: columns under the desk's key logic.** `VaultKey` is what the desk's `Vault` had: a random key, wrapped under Argon2id of the passphrase, and a key for each record.
Texts and files get a random nonce. Names, addresses, cards and ids get a synthetic one, so the queries and unique indexes work as before.
What still shows is the shape: counts, sizes, times, states, sequence numbers, and which row belongs to which contact. A desk shows only counts and sizes.

| option | why it lost |
| --- | --- |
| The vault's own table of opaque records | The chat's receipts, ordering and quota are SQL. All would be rewritten over indexes in memory, and a start would read the whole history |
| Tables in memory, mirrored into the vault by triggers | Hides the shape too, but strangers may store 256 MiB of text, which each start would load. Not built |
| An encrypting build of SQLite | A second native library, and `Scrubber` reads the file's pages itself. Not built |
| A key in a file, when there is no passphrase | Beside the data it protects nothing. Elsewhere, a moved or restored `chat.db` is lost |

**The migration** writes a new file, and `Database.replace` publishes it and then overwrites the old one, as it does for a salvaged desk. Updating in place would have left old cells in the journal and in free space.

**The default.** With no passphrase and no terminal the chat refuses, since a warning that nobody reads protects nobody. That breaks scripts, once: `--plain` is remembered in the file.
On a testnet's router it goes on unencrypted and says so, as `tip send` waives its other safeguards there. `--no-plain` gives the real default on a testnet.

**Cost.** One Argon2id (256 MiB) at each start, and 48 bytes for each value.

**Not built:** changing the passphrase, or going back to an unencrypted file. A desk cannot do the first either.
