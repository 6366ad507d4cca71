# Who holds a seat

Three bugs had one root: [old-folder-keeps-seized-host](../bugs/old-folder-keeps-seized-host.md), [old-stick-reseats-removed-host](../bugs/old-stick-reseats-removed-host.md) and
[unused-replacement-key](../bugs/unused-replacement-key.md). A command numbered seatings from its own folder, told everyone of all that it had signed, and never looked at the result.
Mail hosts and newsrooms each had a copy of that logic.

## Chosen

`store.group.Seats` is the one record that both kinds of folder keep.

- **Rank by the clock.** A seating is above all that the folder knows of its seat, and, if clocks are right, above all that were signed earlier anywhere.
- **Check the result.** A wrong clock can still lose. The folder keeps the seating that lost, and `status` and `publish` fail until it is signed again or cancelled. They do the same for a waiting key that was signed in ignorance of the seat's holder. Failing only once would let a monitor swallow the news.
- **Tell only what is in force.** A seating that waits for its host is in that host's key alone. Commands greet such a host directly, so new hosts still meet when all that their keys name are gone.

## Options that lost

None of these was built.

| option | why not |
| --- | --- |
| Ask the hosts before signing | A newsroom's root key is kept offline, and hosts are replaced just when they do not answer |
| Make the number itself the time | It needs no new format, but people type these numbers, and the guides' `host-4.key` would become `host-32211927.key` |
| Only check the result | Every use of a backup would first fail, with the seized host serving meanwhile |
| A list of banned hosts in the view | An old folder does not know the address to ban |

## What remains

- An old folder replaces a *seat*, whoever holds it now. It cannot name that holder as a former, so [the other hosts remember it](../bugs/old-folder-leaves-holder-uncopied.md). It still says that its disk is to be kept.
- It does name the holder that it knows, even if that was seized since. Such a host gets no seat and is given no records, but is copied from, within a liar's bounds, until the seat is next replaced.
- `--cancel` cannot take back a copy of the key.
