# A file never left a slow line, and held up every later text

    Findings: new
    Status: fixed
    Test: chat.SlowLineTest, ChatTest.aFileWhoseStoredPartsHaveExpiredIsSentFromItsStart
    Found by: a model testing the chat, at bac96f4a

**How it showed.** At 512 kbit/s, 300 kB to eight people had taken 27 MB after ten minutes, and five of them had nothing.

**Cause.** The chat offered 1 MiB for each person, in parts of 256 KiB. All shared the line, missed their 52 s together, and began again.

**Fix.** Parts have 30 KiB. Each recipient has a `SendWindow` that starts at one part, and all share one that starts at four. They double while receipts take under 5 s, and shrink above 10 s and 25 s. A failure leaves one part.
Whoever has least under way goes first, and a short text passes the shared window. A file whose first parts have expired meanwhile is sent from its start.

**What failed.** One window for all, with parts of 60 KiB, passed in virtual time, and on real routers had stored under half after 400 s. The line was not the limit. At `--up-kbit 512` on loopback, one such part alone took 8 to 33 s where the line needs 3,
and at 128 kbit/s one of 70 kB timed out. Two recipients at once took no longer than one. Switching off the uplink's contention changed nothing.
From reading, an outbound tunnel reports its own line's queue as a relay's, which shuts the window for transfers for seconds. The eight people now have the file after 220 s and 7.6 MB, but [128 kbit/s was still too slow](transfers-leave-a-slow-line-idle.md).

**Cost.** A fast line takes five round trips to reach 1 MiB. Hosts that do not answer can hold up other people's files for 52 s at a time while the shared window is one part.
The router still admits letters by a fixed window for each drop, so another application that offers too much fares as the chat did.
