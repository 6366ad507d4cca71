# With another network's file in its data directory, a router refuses the right one

    Findings: K31
    Status: not a bug
    Test: NetworkFilesTest.aNamedFileOfOtherKeepersIsRefused
    Found by: a model checking the commit after 4498513b

The router does not start, and says that the named file is forged or of another network. It sees just the same when the kept file is the right one and the named one is a forgery, which is what the kept one is for.
A hint to remove the kept file would tell the victim of a forgery how to accept it. [The guide](../../docs/guides/keep-a-network.md) tells an operator who means to change networks.

This is one model's reading, and has had no second.
