# Imported keys that were lost before their first use were silently replaced

    Findings: new
    Status: fixed
    Test: DataDirectoryTest

**How it showed.** Found by the second reader of the cure for [a lost key](lost-key-new-address.md), on real processes. After `keys import` and the loss of the key file, `open` succeeded under another address. That broke R17.
The advice on a damaged key file, to move it away, had also stopped working: the name was then refused for its lost key.

**Cause.** A name was marked only when a router opened it. The advice was older than the marks.

**Fix.** `keys import` marks the name. For a destination, the advice is `keys delete`.

**Cost.** None. **Rerun.** On real processes, `open` is refused and names the file.

**Attacked.** By a second reader, on real processes. A lost import was refused, a second import brought the address back, and `keys delete` freed a damaged key's name. Nothing was found.
