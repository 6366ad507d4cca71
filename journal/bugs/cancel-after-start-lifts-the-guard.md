# A key that had been started could be cancelled

    Findings: new
    Status: fixed
    Test: GroupFolderTest.aKeyThatHasBeenStartedCannotBeCancelled
    Found by: a model trying to break the ranked seatings, at a055e468

`--cancel` worked offline, and took "not known to have started" for "never started". It deleted a seated host's key, and allowed a second replacement beside its empty disk.

`mail-hosts replace --cancel` now asks the hosts first, so it needs the network. A newsroom's root key is offline, so there the administrator's word is still taken, as it is for `--lost`, and the command says that a host which has started keeps its place.
