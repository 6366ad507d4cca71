# Of two `newsroom` commands at once, one undid the other's removal

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** A tester of the operator's tools found it on real processes. Two `remove-journalist` commands on one folder both succeeded, and one journalist was still in the roster, in 16 rounds of 20. That broke T37. Its story only delayed a rename, and missed this.

**Cause.** Each command read the roster and replaced it, with no lock.

**Fix.** A command that writes to the folder holds a lock, and a second is refused. `show` and `publish` need none. Routers, desks and this folder now share one `LockFile`.

**Cost.** An empty file, `lock`, in the folder. **Rerun.** The tester's script, on real processes.

**Attacked.** A tester ran that script again: in 8 rounds of 10 one command was refused, and in none was a confirmed removal undone. By reading, every command that signs opens the folder under the lock.
