# Long names lost their dates, and neither end was told

    Status: fixed
    Test: FileNamesTest.soIsALongNameThatFitsADisk, FileNamesTest.aNumberKeepsItsSign, ShareTest.theReceiverIsToldOfEachNameThatIsChanged
    Found by: a model testing b664abbb

**How it showed.** Three names of 86 characters were saved as one, with numbers before it. `change -500` became `change 500`.

**Cause.** Names were cut to 60 characters, in case each took four bytes. A hyphen after a space was dropped, since a shell could take it for an option.

**Fix.** Names keep up to 240 bytes. Such a hyphen before a digit becomes a minus sign. `get` prints each name that it changes.

**Cost.** A disk that allows only shorter names, as eCryptfs does, refuses more of them.
