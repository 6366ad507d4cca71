# `keys delete` zeroed linked copies of the key

    Findings: new
    Status: fixed
    Test: DataDirectoryTest

**How it showed.** Suspected by a tester, and then reproduced on real processes by the developer of the connectors. A backup that was a hard link to the key file, as `cp -al` makes, was all zeros afterwards. So was the target of a symbolic link.

**Cause.** The file was overwritten in place before it was removed.

**Fix.** It is overwritten only if it has no other name. Otherwise the router's name for it is removed, and the command says that the keys still exist; with `--json`, `erased` is false. A draft that a crash left as a second name is deleted first.

**Cost.** Whoever wants a linked copy gone must delete it too.

**Rerun.** On real processes, both kinds of copy stayed whole.

**Attacked.** A second reader ran the command on a hard link, a symbolic link and a lost key. Both copies stayed whole. The draft was only read. Nothing was found.
