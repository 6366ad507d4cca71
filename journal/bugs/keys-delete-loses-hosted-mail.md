# `keys delete` promised to keep mail, and lost what hosts had

    Findings: new
    Status: fixed
    Test: DataDirectoryTest.damagedKeysAreKeptWhileHostsMayHaveTheirMail
    Found by: a model testing operators' tools, at 63ac9f78

**How it showed.** A hosted mailbox's key file had one byte too many. The command, whose help said that the mail is kept, erased that file and the token.

**Cause.** The help was written for a mailbox with one copy.

**Fix.** It refuses, unless `--lose-mail` is given. A script that means to give such mail up needs that option.
