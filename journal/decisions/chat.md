# A messenger on drops

**The problem.** To connect two laptops, an application had to invent a post office, tokens, cursors, retries and a second layer of encryption. `hollowmere chat` tests whether drops remove that.

**What it still has to do for itself:** keep an outbox, and send again under the same `key`; give each message an id, since mail that was saved but not acknowledged comes again; cut files into parts; and fan out to groups.
It has no cryptography. It uses the drop's parser, to check a card and to learn the address in it.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Names | Only the reader gives them. A newcomer is `stranger-N` | A name in the card or message lets anyone pose as a contact, and leaks a source's own label. A prefix of the address can be ground out |
| "Received" | Each message names the last one that its writer has from the recipient | A receipt of its own shows when the reader is online, which is what a drop hides, and lets any stranger make a sleeping device send |
| Groups | The founder says who is in it, and everyone sends to everyone | A shared drop needs a shared key, cannot remove a member, and its acks erase mail for all. Changes by any member need an order that nobody has |
| A member's word before the founder's | Shown apart, and moved when the founder's comes | Holding it back hides mail for ever if that never comes |
| The mailbox | Unpublished | A published one tells whoever has the card when its owner is online |
| The library's new fields | Methods of `Client` | A sixth component of `Event.Message` would break the record patterns of released programs |
| Line editing | JLine | With the terminal's own, an arriving message cuts the line that is being typed, and the second line of a paste can be a command |
| History | SQLite, with the store's overwriting, and not encrypted | A passphrase would guard the history while the keys that read all future mail lie beside it |

**Wrong guesses.** A mistyped `/to` first left the last contact chosen, so the next line went to the wrong person. A paste that began with a slash was taken for one long command.

**Times**, in one run, with 12 real routers and both chats on two cores, on loopback. Each includes the program's start.

| | until stored | until shown |
| --- | --- | --- |
| one word | 1.2 s | |
| a file of 25 MB | 15.8 s | 7.5 s |
| 2,000 lines from a script, each with a commit of its own | 21.3 s | 5.1 s, all in order |
