# With only the root key and one host, a newsroom could never be opened again

    Findings: new
    Status: fixed
    Test: SpareFolderTest.theRootKeyAloneReopensANewsroomThatHasOneDiskLeft
    Found by: a model testing the operator's tools, at bac96f4a

The spare had only `root.key`, as the guide advises, and one of two hosts was gone. `newsroom fetch` refused, and `replace-host` needs the file that it makes. Confirmed tips on the surviving host could not be read.

**Cause.** `fetch` needed two hosts.

**Fix.** It takes one host's roster, and says that this may be out of date. That is at worst an old copy of the folder, and `publish` joins it with whatever the hosts have.

**Cost.** If the only disk left has missed a removal, the administrator must notice that in the list.
