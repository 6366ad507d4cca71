# The newsroom format

*Begun on 2027-01-05, at `7b8602c`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**The problem.** The mail drop kept plaintext on a journalist's router, which had to be up, and a source could get no reply. What
replaces it must let the two be online at different times, with nothing readable in between and nothing kept by the source.
[The specification](../../docs/protocol/newsroom.md) says what was built. These are the choices behind it. They were made by
reasoning, and none of the losers was built.

**One kind of object, named by its hash.** Letters, files and notes are all *items*. Storing one twice is harmless, a hostile host
cannot alter one, and copying between hosts is the union of two sets, less the tombstones. No host leads, and none has to be trusted
by another.

**Numbered chunks, not libsodium's secretstream.** Secretstream chains each chunk's nonce to the tag before it, so chunk 4,000 can be
made only after the 3,999 before it. An upload moves to another host when one dies, and goes on after a restart, and a download does
the same, so all need any chunk at any time. Secretstream would also add a second cipher to the one suite. Each chunk is therefore
sealed with its number as the nonce, as in STREAM (Hoang et al. 2015) and age. Those mark the last chunk against truncation; here the
signed letter fixes the list of the chunks' hashes, which does that and more. The list also lets a second host check and copy chunks
while the upload is running, so the second receipt follows the first at once. The price is that files are read twice.

**Resuming with nothing on disk.** The first idea was to derive the files' key from the phrase and the files' hash. Then whoever
seized a phrase, and had the leaked document, could ask a host whether this source had sent it, for as long as it was stored. The key
is random instead, and waits in a *note* that is deleted when the letter is safe.

**Deleting by token, not by a journalist's signature.** A signed tombstone is good only while its signer is in the roster. A host that
came back with an old disk after a journalist had left would refuse their tombstones and bring the mail back. A token inside the letter
needs no roster, lets a source delete replies, and lets nobody delete what they could not read. The price: junk that nobody can open
stays until it expires.

**A box for each day, not for each reply.** Single-use boxes need a counter, which a source with no state must find by scanning, across
gaps that expiry and deletion leave; and two journalists would take the same box. A box for each day needs neither. A seized disk links
only the letters of one day and direction. A hostile host links all that one visit asks for, under either scheme.

**A prekey for each week, not for each tip.** One-time keys need a host that hands each out once, which a hostile or restored one will
not, and a stranger can use them up. Weekly keys are erased by the calendar alone.

**Argon2id as the proof of work.** With SHA-256, one graphics card would outdo a thousand laptops. No proof of work stops someone who
rents enough machines; it is there so that filling a host takes time and money, while the operator is being warned.

**BIP 39's word list**, since its words are short and differ in their first four letters. Nine of them leave 9 bits for a checksum. Without
one, a mistyped phrase would open an empty conversation, and its owner would think that nobody had answered.
