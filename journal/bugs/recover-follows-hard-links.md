# A hard link in a removed journalist's folder could erase the desk that stays

    Findings: new
    Status: fixed
    Test: RemovedJournalistTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 2 times of 2. The folder for `desk recover` came in an archive, with a hard link to the other desk under the name of a backup's scratch copy. That desk was overwritten with zeros, even with a wrong passphrase.

**Cause.** [The cure for links](recover-follows-links.md) looked only for symbolic ones.

**Fix.** A file with a second name is refused too. `norDoesAHardLink` fails without that, and the tester's script now leaves the desk whole.

**Cost.** A folder that was copied with `cp -al` is refused, with the advice to copy its `desk.db`.

**Attacked.** A second reader ran the tester's script again, and the desk stayed whole. By reading, a link inside `attachments` is only removed or renamed, and never written to.
