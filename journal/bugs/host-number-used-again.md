# A host whose key had left the administrator's folder lost its number to the next

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** `host-2.key` had been moved to its host, which was then seized. `add-host` made another host 2, `remove-host 2` removed that one, and the seized host went on storing tips. `show` did not list it.
Found by a tester of the operator's tools, on real processes.

**Cause.** Hosts were known only by the files that were present.

**Fix.** Numbers are also read from the signed rosters: the order of the first, and each addition. Any other host of the roster gets a made-up number, so all are listed and can be removed.
Each change writes every host's address as `host-N.pub`, since `adopt` and age both drop the early rosters. That replaces `host-N.adopted`, which is still read.

**A sibling.** With a damaged host key in the folder, a change was signed and saved, and the command then failed. Such a key is now only marked in the list, and its number is not used again.

**Cost.** One more small file for each host. Earlier programs do not see the hosts that this one adopts.

**Rerun.** The story, on real processes.

**Attacked.** On real processes, the seized host was removed by its number, and got no new tip. In folders of the earlier program, a host whose number had been used again, or whose key had left after `adopt`, is listed as 101, and the first of these could be removed so. The next host is then 201. Nothing else was found.
