# `tip send` can go on without consent, if a host comes back just after its warning

    Findings: new
    Status: fixed
    Test: OneHostTest

T20 broke once in 20 tips at 635b8825, with seed 83001. The source had passed `--no-send-unchecked`. After the upload the command warned that not all servers were answering, and then sent a provisional tip all the same.
Its readers were the right ones, and its receipt said that the list was unchecked. The plan meets this only by chance.

**Cause,** by reading. While only one host answers, `TipCommand.warn` prints the warning and asks nothing, since the session will refuse. But the session fetches the roster again first.
If a second host that is still catching up has answered by then, the session no longer refuses, and counts the source as warned. So the tip is still not sealed on one host's word (T57).

**Fix.** The session remembers that its last warning needed consent. Without that consent it then seals only under a roster that two serving hosts show. That is in the session, and not in the command, so that the page has it too. The plan has not been run again.
