# A network file: a way in that outlasts the first relays

## The problem

A package's list of routers never changed, and 15% of routers go each hour. A review replaced eight relays with eight others. The hosts followed, but sources with the old list were shut out for good,
and so was a desk that had been closed meanwhile. Nothing told anyone of a new version, and nothing vouched for a package.

[The protocol](../../docs/protocol/network-file.md) says what was built, and [the threat model](../../docs/threats/keepers.md) what it costs. The options below were weighed by argument. Only the chosen ones were built, so the others have no figures.

## The choices

**One file of our own, after The Update Framework, and not its JSON and a library.** The same code must run in `core`, with no files or reflection, and in a browser. TUF's four roles stop a repository from mixing files and let an online key prove freshness.
There is one file here, and an online key would be a special server. What is left is root and targets: thresholds, a chain of roots that both sides sign, versions, expiry and a size limit.
The file carries its whole chain, so a mirror is one static URL, and a package of any age needs one request. A change of keepers costs about 500 bytes with two of three keys. A card costs about 120.

**The same keys sign roots and listings.** Separate keys for listings would let roots stay in a safe. But keepers sign four times a year, offline, and a second set of keys is a second thing to lose.

**What an expired file may do.** TUF stops updating when metadata expires, which is safe for an installer. Here it would let keepers who vanish, or a clock that is a year ahead, close the network. So expiry is asked only where it protects:

| the file | expired |
| --- | --- |
| offered by a router or a mirror | refused: this is the freeze and replay that expiry is for |
| the package's, or a kept one | still pins the keepers, names the mirrors and gives its cards. It is no worse than the list that it replaced, which had no date. It vouches for no package, and is not passed on |
| named by a person, and new to the program | refused, with both dates. `--bootstrap` takes its cards knowingly |
| named in a service's settings | a warning. Otherwise a router with a wiped disk could not restart, though the network had fresh files |

Files from routers are judged by the network's time. Only a mirror's is judged by the machine's clock, since nobody has answered.

**An older file that is named does not stop the program.** A script names one file for years, while the desk learns newer ones. It is refused with the cause, and the program goes on.

**Through tunnels, and whole every time.** Unlisted routers already ask for the table through their guards, and one such call would have served every kind of router with no pieces. But a guard knows whom it serves, and could keep one person from ever hearing of a new version.
To ask "anything newer than mine?" is cheaper than to fetch it all, but lets a floodfill sort sources by the age of their packages, even if it only watches who stops after the first piece. A file of 100 cards is 14 pieces, once in three hours.
For the same reason an older file ends the round. The price is that a stale or hostile floodfill delays the news by one round.

**Relays gossip directly.** They are public, and most have no tunnels of their own.

**A mirror only with consent, and never past a bridge.** Asking it at every start would keep every source fresh, and tell a web server of every source. Lists of mirrors are in the signed file, and there is no default.

**A source's router is replaced after a mirror has answered, and a daemon's is not.** A source's has dialled dead cards of every role, which would count as witnesses against its calls. A daemon has clients on its socket, so it is handed the new cards.
Its list of introducers was capped at the 255 that it saves, so after a large network's turnover it would have taken none. The cap is now four times that.

**A package of other keepers beats a kept file, but a named one does not.** A new package is the only way back when too few keys are left. "Run it with this file" is what a forger would say.

## What was checked

- `NetworkFileTest`: TUF's attacks, and a changed bit or a cut at every byte.
- `NetworkFileSpreadTest`: whole routers in virtual time, with forgers' floodfills, and clocks that are a year out.
- `ReplacedRelaysIT`: real processes. All ten relays and two of three keepers are replaced. An old package, a closed desk, both pages and a router then get in by a mirror, which is asked only after consent.
- The fuzz target `network-file`: 2.2 million inputs in two minutes, with no finding.

## Not built

- A public log of editions, which would expose keepers who sign one file for one person.
- Fetching from a mirror through a proxy or a bridge. A stranded user behind a bridge must download the file by other means.
- Drawing on the file's public bridges unasked. `--bridge` takes the file, but the source's page has no button for them.
- Installing a new version. Programs only say that there is one.
