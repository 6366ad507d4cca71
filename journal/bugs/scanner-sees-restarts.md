# A scanner found unlisted routers by their port, and saw them restart

    Findings: new
    Status: fixed
    Test: RoleTest

**How it showed.** On real processes, a stranger sent one byte to ports 7470 and 7471 of four machines. The two with a router were silent on the first and reported the second as closed. It then probed those two twice a second, and saw
the one that it was looking for report 7470 closed at three restarts of three. Whoever knows an address sees it restart at the same moment. One machine can scan all of IPv4 in hours.

**Cause.** Links answer no stranger, but the kernel does. An unlisted router listened on the relays' port, and the guide told a newsroom to set up its hosts as relays are, with that port open.

**Fix.** `SecretPort` derives the port from the machine's id, its outward interface and the path of the data. A random port would lose the [peer backups](../../docs/protocol/peer-backup.md), which are offered to the old one, and a saved port is lost with the data.
It applies only to the default `--listen`. The guides now say to open no port.

**What is inherent.** Someone who suspects one machine can try all its ports, as it can cut its line. Only a firewall stops the kernel's answers.

**Cost.** A scan takes 22,000 times as long, and no more. A machine that is installed anew and back within five minutes, with all its cards dead, no longer gets its backups.
