# Modules by who runs them

**The problem.** Mail and the chat were half of `daemon`, and cleaning a third of `newsroom`. So the chat imported the newsroom for its files and sentences, and every relay installed ffmpeg and 17 MB of document libraries.

**The move.** A script moved the packages, with no change of behaviour, and the same 4,221 tests ran before and after.

| module | why it is its own |
| --- | --- |
| `mail`, `chat` | The daemon should only assemble them |
| `cleaner` | It alone has the document libraries. The package `hollowmere-relay` leaves out exactly its jars |
| `attachment` | The chat needs a file's name and bytes, and no cleaner. In `cleaner` these would have brought its libraries along |
| `text` | Sentences and `Problem` are used by all of the above, and use nothing |

Four of mail's tests need a whole daemon and mail's package-private classes. Making those classes public lost. The tests stay in `daemon`, in mail's Java package, and `./check` now chooses tests by their module and not by their package.

**Not done.** Clients and hosts still share a module in `store`, `mail` and `newsroom`. `mail.facts` uses no SQLite, threads or files, and [the page's build](work-beside-the-tree.md) refuses code that reaches them, so neither needed that split yet.

**Host groups.** The review hoped to save 400 lines with one `hosts` command. But signing, ranking and cancelling seatings were already in `Seats`. Only the rule on which replacement must wait, and the three options, were written twice, and they are now written once.
The rest differs for a reason: a newsroom's folder stays offline and is published later, and a mail group's asks its hosts.

**The searches** all run on `lab.machine`. The store's and the newsroom's share `Search`, which runs and shrinks stories. Mail's keeps a loop of its own, since its stories are drawn as they are told, and so have no list of steps to shrink.

**The store's invariants** are now asserted: changes are inside one transaction, every write has a result, and a host serves only after two rounds from all the others.
Two more had to go again. That a version always rises is false for a mailbox's file, which rewrites a parcel in place. To ask whether the lock is held names `Thread`, which the store may not.
