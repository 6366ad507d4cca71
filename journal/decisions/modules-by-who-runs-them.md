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

**Clients and hosts** were parted later, into packages. Mail's file became `mail.file`, and its hosts' policies `mail.server`. `StreamServer` and `KeyFiles` went to `store.host`. A mailbox's run is now given its temporary rows, and so no longer names SQLite.
Six more Maven modules lost: no package or page would leave out a jar for them, and `ClientsAndHostsTest` keeps the same arrows. It names its exceptions, which are all in the newsroom: three classes that read or save a command's files, `ClientRouter`, and the pages' server.
`Platform` still has `disk()`, though no client may call it.

**The newsroom's converters** followed mail's into `upgrade`. That took three interfaces, and an argument wherever a host, a desk or a publication begins. A `ServiceLoader` would have spared the arguments, but a missing jar would then show only when old data was opened.
The module reads every old layout. Writing today's records from those stays in the newsroom (`DeskUpgrade`, `Administration.migrate`), since the vault and the root key would otherwise have to be public.

**Host groups.** The review hoped to save 400 lines with one `hosts` command. But signing, ranking and cancelling seatings were already in `Seats`. Only the rule on which replacement must wait, and the three options, were written twice, and they are now written once.
The rest differs for a reason: a newsroom's folder stays offline and is published later, and a mail group's asks its hosts. A second look found the same: both use `Seats`, `Operator`, `Introductions` and `KeyFiles`, and what is left is two stored formats, and messages that name each one's commands.

**The searches** all run on `lab.machine`. All three are run by `Search`. It shrinks the store's and the newsroom's stories, but not mail's, which are drawn as they are told, and so have no list of steps.

**The store's invariants** are now asserted: changes are inside one transaction, every write has a result, and a host serves only after two rounds from all the others.
Two more had to go again. That a version always rises is false for a mailbox's file, which rewrites a parcel in place. To ask whether the lock is held names `Thread`, which the store may not.
