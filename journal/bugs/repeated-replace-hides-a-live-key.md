# A repeated `mail-hosts replace` forgets the first key, which still works

    Findings: new
    Status: fixed
    Test: GroupFolderTest.cancellingLeavesNoKeyOfARepeatedReplacement
    Found by: a model testing operators' tools, at 63ac9f78

**How it showed.** After `replace 2` twice and `--cancel`, the first key file is still in the folder, and `status` does not name it. If it is started, it takes the healthy host's seat. No loss was shown.

**Cause.** `Seats` kept one newcomer for each seat. For the same reason `replace 2 --seized`, `replace 2` and `--cancel` forgot that the first successor had yet to catch up, and allowed a second empty host.

**Fix.** A folder keeps every seating that it has signed, while that has its seat or could take it. `status` names and greets each, and `--cancel` deletes all that the hosts have not heard of.
A newsroom's `--cancel` cannot ask the hosts, so it deletes the last key, and the one before it waits again. It costs some 200 bytes of the folder for each repeat.

Refusing the repeat would have left the second fault, and would hold up an operator whose first new machine has died.
