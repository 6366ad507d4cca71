# The review's attacks, repeated on the merged code

Someone who wrote none of the cures ran the review's scripts against commit f8e70449, on real processes, side by side, each in a network namespace of its own.
**None showed its bug.** Each ran once, except `source-page`, which ran again with two more documents.

| The review's script | Result | How we know that it reached the bug | Adaptation |
|---|---|---|---|
| `attack.py pose` (D1) | No message arrived. | The victim rejected 36,900 session inits with mixed prekeys, the last 80 ms before it erased the old key. **Without the cure, 30 forged messages arrived.** | None. Flight Recorder watched the victim. |
| `false-host` (X1) | No forged session was accepted. | The host rejected 30,800, the last 23 ms before the erasure. **Without the cure, one try listed and fetched all three items.** | One try instead of two. Flight Recorder watched the hosts. |
| `attack.py routes` (D3) | The router lived, and then took an honest 1 MiB. | All 550 streams opened. At about 400 it held 6,850 records of sent datagrams, and 10 MB of live heap. | None. |
| `attack-real-router closed` (E1) | The router lived through 48,000 tries and 52 MB. | At least 45,000 tunnels were built and closed. Late in the run 28,942 frames were waiting, in 12 MB of live heap. | It compiles the project's `RealAttack`, whose steps for this attack are the review's. |
| `poison-tip` (G1) | The desk had the tip after 4 s. A check before the junk took 5 s. | Both hosts confirmed the junk, and then the tip. | None. |
| `source-page` (G2, G3) | The review's document is held back, and Send refuses it. | Its picture's path alone holds it back, so it **does not reach G2**. With only the insertion it is held back for moved words. With neither it arrives cleaned, and says "did not approve". | Those three variants were added. Files that are held back are detached. |
| `source-page` (G10) | The blocked third message gives an error and no receipt. | The desk has exactly the first two. | As above. |
| `real.py no_locale` (H3) | `send` and `listen` keep the text. | Both ran without `LANG` and `LC_*`, and the bytes were compared. | None. |
| `real.py many_senders` (H6) | The router lived. | All 62 messages of 1 MiB were delivered. | It counts the receipts. |
| `real.py lost_locks` (H8) | 3 of 3 messages, with one opener and with two. | Every step ran, but there is no longer a `-wal` file for the operator's SQLite to remove. | None. |
| `real.py mail_in_log` (H9) | 20 of 20 messages after the kill, twice. | **The fault no longer applies.** There is no `-wal` file, and the `-journal` was empty, so no byte could be changed. Removing it lost nothing. | It aims at the `-journal`. |
| `real.py restored_beside_log` (H9) | All 5 messages of the backup are there. | The backup was put in place after a kill. There is no longer a `-wal` file to be replayed over it. | None. |
| `real.py restored_in_place` (H9) | The running router takes the backup, with its 5 messages. | It had first reported the damage, and taken the mailbox offline. | It removes no `-wal` file. |
| `real.py sam_ipv6` (H10) | The router lived. `::1` is refused in three spellings. | The refusal comes before any datagram. With `::ffff:127.0.0.1`, `localhost` and `127.0.0.1` the datagram arrives. | It accepts a refusal, and tries those six hosts. |

"Without the cure" is a scratch copy of the same commit with the three parts of D1's cure undone, which ran at the same time. The other attacks had no such control.

**Not tried.** A kill in the middle of a mailbox's commit, with damage to the journal that it leaves.
