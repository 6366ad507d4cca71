# A phrase that a phone can stretch

**Problem.** A phrase was stretched by Argon2id with 256 MiB. A tab then took about 400 MiB, for which a phone's browser may end it, and with a fifth of a core it took 9 of the 23 s to a confirmed tip. Sources hold phrases that must go on working.

| option | strength | cost | verdict |
| --- | --- | --- | --- |
| Compute the same hash in less memory | the same | Argon2id is made to forbid that | Impossible |
| Ten words, and a light stretch | greater | One more word to remember, and programs that read `tip`'s output expect nine | Not built |
| Try the light stretch, and then the heavy one if nothing is stored | as below | Hosts see both threads asked for, and an old phrase with nothing stored would silently become another source | Not built |
| **Nine words and 64 MiB, told apart by the checksum** | 2⁹⁰ guesses, each a quarter of the memory and time | A wrong word passes the checksum once in 256, and not in 512 | Chosen |

64 MiB and three passes is RFC 9106's choice where memory is short. The phrase's 90 random bits are what protects it: a passphrase that a person chose has perhaps 40, so desks and key files keep 256 MiB.
The mask is `0x155` and not 1, so that the two last words which fit are far apart in the list, and do not look alike.
