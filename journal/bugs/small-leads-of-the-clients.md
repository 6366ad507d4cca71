# Six small faults that testers had only read

    Findings: new
    Status: fixed
    Test: SamDatagramTest, UnusualHistoriesTest, MonthlyCapTest, OperatingIT
    Found by: models testing the clients and the tools, at bac96f4a and f3d29085

| fault | fix |
| --- | --- |
| A SAM client could get a datagram in the place of the answer to `SESSION CREATE`, which waits up to 10 s for its name to be stored | Up to 128 wait for that answer |
| In the chat, a file behind one that never ends filled the drop, since the earlier one held back the ack that should make room | The ack passes both |
| In the chat, an older message that came late brought back its sender's old card | A card is taken only from the newest message |
| A clock that stepped back over a month's start, and returned, began a relay's monthly count again | A step back of under a day is ignored. A longer one may be the end of a wrong date, and must count |
| `keys list` stopped at the first damaged key | It lists the sound ones, names all others, and fails |
| `revoke` of an unknown name said `storage` | It is a bad request |

With an obfs4 card in the file, plain cards are dialled through obfs4proxy too, and fail. To dial them directly would show a censor what the user chose to hide, so the guide now says so.
