# Input as people paste and save it was refused, without the cause

    Findings: new
    Status: fixed
    Test: PastedInputTest

**How it showed.** An invitation with a no-break space, a zero-width space or a soft hyphen, in quotes or before a full stop, was "not a whole invitation". A bootstrap file with a byte-order mark did not start with what it visibly started with. In the configuration, `~/hollow` made a folder named `~`.

**Fix.** Addresses, cards, invitations and host keys are printable ASCII under a checksum or a signature. `Pasted` drops everything else, and the punctuation at both ends. That needs no guess at a file's encoding: UTF-16 works because its zeros go too. A phrase loses invisible characters and ligatures.
The configuration holds real text, so it must be UTF-8, with or without the mark. Otherwise the message names UTF-16, or the odd character on the line. `~/` is the home folder in every path, and `~name`, `$NAME` and an empty path are refused in the file.

**Not changed.** The application socket, SOCKS and SAM take addresses from programs, and stay strict.
