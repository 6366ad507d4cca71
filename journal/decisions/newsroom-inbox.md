# An inbox for 1,000 threads, and hearing of a tip

*2027-01-05.* Figures are from real routers and headless Chromium, on one machine of 32 cores under a load of 50 to 70.

With 55 junk tips the real one was 41st in a list of identical rows, each colleague had to delete the same junk, and nobody was told of a tip.

## Search

    mvn verify -pl daemon -am -Dit.test='PagesIT#anInboxOfJunk' -Dhollowmere.junk=999

sends 1,000 tips through two hosts. A journalist then finds the real one, stars it, and deletes 200 in seven actions. Each row is one run:

| | the inbox opens | a search |
| --- | --- | --- |
| decrypting and parsing every letter (`f7f2781`) | 187 ms | 931 ms |
| a second encrypted record for each letter, with only its words | 102 ms | 155 ms |

I had guessed 50 ms, and overlooked that parsing checks a thread's ML-KEM key by encapsulating to it. Unlocking still parses every letter
once, after Argon2id, and is not in these figures. Keeping all text in memory was not built: junk of 60 kB a letter would fill the heap. A query is
posted, and kept in the program, so that it stays out of the browser's history.

## Sharing deletions

Hosts must learn nothing new, and nothing that a colleague has starred or answered may disappear. These were weighed, and only the last was built.

- **Sealed marks between journalists** would share stars too. But they are a new kind of traffic, which tells a host when somebody triages.
- **Erasing when a tombstone is seen** lets one mistaken "select all" destroy a real tip on every desk.
- **Setting the thread aside** when the hosts have the tombstone of its latest tip. Desks receive those already. Nothing is erased, and no clock is
  needed. A new tip, a star, a name, a draft or a reply keeps a thread in the inbox.

The cost is a folder that each journalist must empty some day. A thread whose letters had already expired on the hosts has no tombstone, and is not shared.

The page erases without waiting for the hosts to confirm, and tells them in the background, since waiting for a host that is down made sorting junk slow. It says only that, and a warning
stays for as long as any tombstone is unconfirmed. A deletion names how many letters the journalist was shown, so one that has come since stops it.

## The daily notice

A host cannot read mail, but it knows which letters no desk has listed. It decides once a day, at the first moment of a fixed hour, and records the day.
Looking throughout the hour would give a tip's minute to the mail provider. For the same reason no metric counts letters. The guide's command was run
against a local SMTP server, without TLS.

A reply looks like a tip to this rule, so the page lists again after sending one. `desk reply` does not, and can cause one needless notice. The notice says "may be".

## A trial by someone who wrote none of it

*2027-01-05.* Source, journalist and administrator were played from the guides, on twelve real routers with two hosts and two journalists,
in headless Chromium and in a terminal. Nothing stopped the trial, but the guide did not say how to open the pages on its own test network, or how to try the notice.

A photograph with a location, and a .docx and an .xlsx with an author, arrived with none of that, by exiftool and by reading their parts. With a
comment, both documents were held back. The benchmark above gave 81 ms to open and 120 ms to search, in one run.

| found | now |
| --- | --- |
| The advice for a document with comments was to save it as a PDF. Word can print comments and their authors on the pages, which no cleaner removes. This was reasoned, not tried | it warns against that |
| The page erased a thread while its source's next tip waited on the hosts, so that tip came without the earlier one | it fetches first, for at most 20 s. A deletion took 0.4 s with both hosts up, 14 s with one frozen, and 20 s with both |
| A host that fell silent before the others had answered was given the whole response timeout, 60 s | a host that has yet to answer counts as an alternative (`UploadTest`). When a real host was frozen in mid-upload, about 7 s were lost |
| A source's dead line looked like a dead newsroom | after 10 s without a packet from any router, the program says that this computer is offline. With all routers frozen it said so, and with only the hosts frozen it did not |

Still so:

- Leaving a file out does not renumber the rest, so `file-1`, `file-4` and `file-5` tell the journalist that two were left out.
- The .deb only recommended mat2. It has depended on it since `edc56aec`.

Not tried: installing the .deb, mailing the notice, the warning before mail expires, a real private window, and a screen reader.

## A second trial

*2027-01-05.* Another newcomer played source and journalist from the guides, in headless Chromium, on twelve real routers of which two were hosts.
The pages were those of `b25b9d5b`; the packages, and the hosts in the trials below, were built from `1f201509`. Nothing stopped the trial. Each row is one run.

| claim | trial | result |
| --- | --- | --- |
| small files come first | tips with 8.1 MB, 0.8 MB and 0.8 kB were sent in that order, and the hosts held to `--up-kbit 4000` | the desk fetched them in the reverse order. But the order is of messages: 18 bytes that were sent with the 8.1 MB could not be saved before it |
| a host warns before a tip expires | all routers were restarted 25 days ahead, under libfaketime | both hosts ran the command with "will be erased within a week". On the first day it had been the plain notice |
| stars, names, drafts and first lines are encrypted | the desk's and the hosts' folders were searched for nine of the words typed, in UTF-8 and UTF-16 | none was found. Records are not padded: a name and a draft of 34 bytes made theirs 34 bytes longer. Stars were only read in the code, in the same record |
| hosts are not told of them | both hosts' databases were dumped before and after a star, a name, a draft and **Mark unread** | the dumps were the same. Requests were only read in the code: the one new kind, `GetTombstones`, names items that hosts already know, whatever their labels |
| the .deb brings mat2 | `packaging/build`, then `dpkg-deb -I` | `Depends` has it. The package was not installed |

Two things are still so, and the guides now say them:

- **Files can expire with no warning.** A desk was locked with 2 of 8.1 MB fetched. With a copy of the hosts from that moment, 25 days ahead, both
  decided that day's notice and ran nothing, since the letter had been listed. By the code, the idle lock does not wait for a download either. Hosts would have to note which files a desk has fetched to the end.
- While files are being fetched, their thread says only that they "are not on this desk" and when the hosts erase them, which reads like a failure.
