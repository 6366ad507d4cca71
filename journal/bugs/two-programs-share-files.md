# Two programs that sent one upload at once shared its files

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** In an attack on [the cure for shared files](shared-files.md). If a source sent the same unfinished files from two programs, both tips linked to one copy. If a journalist deleted the first in the seconds in
which the second was sent, the second was confirmed and its files were erased.

**Cause.** A desk looked for other letters and then erased the files. A source looked at the files and then stored the letter. Either can be paused after any look.

**Designs without sharing, which lost.**

| design | why not |
| --- | --- |
| Files belong to one text, and another text uploads them anew | The text is not kept, so a source would have to retype it exactly, or send gigabytes again |
| A resumed upload is a new item, and hosts share the chunks | It changes the link and the hosts' store. The abandoned item keeps deleted files on the hosts, under a key that colleagues have, and nobody may delete it |
| The new item takes the old one's chunks away | One hostile host could do the same to every upload at the others |
| Programs claim the files from each other | The first claim may be on a silent host, so resuming would still need every host |

**Fix.** Each side writes and then reads, as in Dekker's algorithm. A desk gives every host a *notice*, then fetches everything, and erases the files only if no letter links to them. A source stores the letter, and counts a host only
if it then has no notice. So a host that counts had the letter before the notice, and the desk's fetch finds it. The notice is an ordinary tombstone, of an item that is derived from the files' delete token and never stored. So hosts
need no change and cannot forge it. A source who sees it beforehand uploads anew. One who sees it only afterwards is told that the message may lack its files, and is not told "Sent".

This replaced the rule that [kept an upload from resuming](resume-needs-every-host.md).

**Cost.** Deleting files takes one more round trip, one more fetch, and a proof of work for each item: about a tenth of a second, times a host's price for letters. A thousand junk threads with files therefore take minutes to erase on the hosts. A source asks two more questions of each host.

**Changed tests.** Four tests stood in for a desk by deleting a letter by hand. They now send the notice with it, as a desk does. Two new ones run a real desk against a paused source, in both orders.

**Rerun.** 2,900 new seeds of `lab newsroom`, as the fixes of this area were made. Five failed: [one](expired-tip-comes-back.md) for an older bug, three for a reply's count of copies that one of these fixes had briefly overstated, and 32000477 for an administrator's wrong clock.
Tips shared files only twice in the first thousand, so the search hardly tests the notice. On real processes the stories of sending again, of a large file with everyone killed, of deleting and of full disks kept their promises, as did the load on two hosts. Two programs at once were not run there.

**Attacked.** With three hosts, a confirmed tip still lost its files. It was on two hosts; each lost its disk in turn during the desk's last fetch, and was read while it had copied only from the third. The desk now erases files only if all hosts have caught up,
or none has restarted since just before the fetch (`aTipThatMovesBetweenHosts…`, which failed). A host that loses the notice with its disk can make a source count one copy, but two need two such hosts.
