# A mailbox's damaged key could be neither imported over nor deleted

    Findings: new
    Status: fixed
    Test: DataDirectoryTest

**How it showed.** `keys import` failed on the damaged file, and advised `keys delete`. That asked for `delete_mailbox` first, which needs the mailbox online, and so its key. Found by a tester of the operator's tools.

**Cause.** Both commands took any key file for a sound one.

**Fix.** `keys import` sets a damaged file aside as `NAME.key.damaged`, and `keys delete` erases that too. For a mailbox whose key is damaged or lost, `keys delete --yes` makes new keys, so that its mail can be read under a new address.
A file that cannot be read is not taken for damaged. It costs nothing.

**Attacked.** On real processes, `keys import` brought back the address and the mail, `keys delete` gave the mail a new address, and it refused a mailbox with sound keys. Nothing was found.
