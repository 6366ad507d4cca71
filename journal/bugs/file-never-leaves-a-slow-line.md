# A file never left a slow line, and held up every later text

    Findings: new
    Status: fixed
    Test: chat.SlowLineTest, ChatTest.aFileWhoseStoredPartsHaveExpiredIsSentFromItsStart
    Found by: a model testing the chat, at bac96f4a

**How it showed.** At 512 kbit/s, 300 kB to eight people had taken 27 MB after ten minutes, and five of them had nothing.

**Cause.** The chat offered 1 MiB for each person, in parts of 256 KiB. All shared the line, missed their 52 s together, and began again.

**Fix.** Parts have 60 KiB. `SendWindow` is one window for all recipients: it starts at two parts, doubles while receipts take under 8 s, shrinks above 20 s, and falls to one part after a failure.
Whoever has least under way goes first, and a short text passes the window. A file whose first parts have expired meanwhile is sent from its start.

**Cost.** A fast line takes three round trips to reach 1 MiB. Hosts that do not answer can hold up other people's files for 52 s at a time while the window is one part.
The router still admits letters by a fixed window for each drop, so another application that offers too much fares as the chat did.
