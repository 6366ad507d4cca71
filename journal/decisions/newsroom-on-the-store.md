# The newsroom on the store: rosters, hosts and the migration

*Begun on 2027-01-08, at `179b17f6`.*

**The problem.** A newsroom's hosts inferred loss, staleness and membership from lineages, checkpoints, lists of changes and forks. Each rule was right for its bug, and every
round of testing found more: six bugs of rosters and hosts were open, and four more had "no fix". The store now answers for copies, runs and seats. What was left to decide is
what a roster is, what hosts let in and keep, what an administrator types, and how stored data gets there. [The protocol](../../docs/protocol/newsroom.md) says what was built.
The options below were weighed by reasoning unless a test is named, and none of the losers was built.

## The roster is a set of signed entries

One signed list with a number cannot say whether it has missed what another copy of the folder did. That was the root of `Forks`, `Changes`, `UnlistedChanges`, `adopt` and the
permits. Now each hiring, dismissal and renewal is signed by itself, and rosters merge by union. A dismissal is final for its key, so there is nothing to order.

- **The cost.** A desk that was removed by mistake must be made anew. Hirings with numbers, where the latest wins, would allow its return, and would let a spare's stale hiring win too.
- **Separate entries lost something that the list had.** Hosts that were *all* hostile could hide a removal only until the old roster expired. With separate entries they could show
  every renewal and leave out one dismissal, for ever. The design had missed that. The first idea was a count of dismissals in each renewal. It fails: hosts can show a later dismissal in place of an earlier
  one, and so bring back someone who left years ago. So a renewal lists every dismissed key, which costs 32 bytes for each, and spent renewals are forgotten (`hostsThatHideADismissalMustHideEveryLaterRenewal`).
- **The former retention is no longer signed.** It follows from the renewals that are not yet spent.
- **A stale spare's renewal could still win by its number**, and change the retention. A second counter for the retention was weighed: the longer retention of one copy and the later expiry of the other then
  make terms that no single renewal covers. So `publish` gives out a renewal only if it follows the hosts', or keeps their retention. Otherwise it publishes the rest, updates the file, and asks for a new `renew`.
- **Prekeys and fetch marks carry their journalist's hiring**, about 120 bytes. Without it a host could check them only after copying the roster, and would have to take any signed junk from a peer while it caught up.
- **Two foundings.** An old spare can be migrated too. Letting the higher founding win lets a liar switch the newsroom to the spare's list. Letting each host pin its first founding makes the result depend on order. A journalist must
  be hired under *every* founding, which is one line, merges in any order, and can only narrow the list.

## Hosts are replaced, and never added or removed

A successor's key holds its seating, and takes the seat when it starts. `publish` gives out a seating only for a seized host. The first draft published every seating, so a key that was signed and never used would have
unseated a working host at the next monthly renewal (`aHostileHostCannotHastenARemoval`).

Two new hosts at once close the group, and the folder is offline, so it cannot see whether the first has caught up. `publish` therefore writes what it learns back into the file `roster`, and the folder refuses a second replacement
until then. `--lost` overrides that. `--abandon` and `--force` have nothing left to waive; they are still accepted.

**Founding.** Hosts cannot tell a new newsroom from one that has lost every disk. A command at each host was the design, but the guide has none, and its scripts should go on working. So the first `publish` founds the group. It records that in the file.
A copy of the file that never saw this could found the group again after a total loss, and nobody would be warned. So it can do that for only 35 days after `init`. Within those days that remains possible.

**Three hosts by default, and the old guide starts only two.** The first two keys therefore name only two seats, and the third host joins as a replacement does. If it arrived during the founding, that would look like a loss, so `publish` waits 20 s for it.

## An unfetched tip does not expire

Hosts cannot see which files are a letter's, nor whether a letter is a tip. Options:

| option | why not |
| --- | --- |
| A longer retention | It keeps every fetched tip, and every key, longer too |
| One signed horizon, "a desk has everything up to this day" | It is the simplest, and no old disk can bring anything back. But a tip that was fetched on its first day stays for as long as the desks are then away, and a newcomer's horizon ends a colleague's tips |
| Marks and tombstones that never expire | A phrase that is seized years later would show on which days its owner wrote |
| Acknowledging at each host, as before | A new or restored host forgets it, and would keep and report every tip |

So a desk stores a signed mark for each letter, as a record. A letter without one outlives its date, and so do the files and tombstones of the days around it, while that account is under 75% full. Marks of a dismissed journalist stop counting, so a tip that only they had fetched is waiting again.

A mark's id was at first the hash of the journalist's key and the letter's id. A source knows both, and could have asked for it to see when each desk is online. It is the hash of the signature.

**What it costs.** A tombstone is kept for a year past its date, and [a phrase does not list it](../bugs/old-disk-brings-back-a-deleted-tip.md). A disk that is restored after that brings that letter back as unfetched. A desk that had it passes over it, but one that has been away since before the letter will fetch it. A flood that fills a host to 75% ends the grace, though never before a tip's date.

## The migration

- **Hosts keep their key files.** New keys would need every host's seed in the folder, or a visit to each machine. An old key is a seed with no seat, and the host takes its seat from the first caller that shows the seatings.
- **Only the roster that the hosts have is migrated.** Whether one roster of version 2 follows from another cannot be decided, which was [an open bug](../bugs/version-2-forks-unseen.md). So nothing is inferred: `publish` compares signatures, and if they differ it saves the hosts' roster for `migrate`.
- **An imported disk counts as empty until `publish` founds the group.** The first draft marked it as a founding disk at once. Hosts that were later restored from backups of before the migration would then have founded the group again, with nobody warned.
- **The import reads pages, not indexes**, as the old salvage did, and erases the old files last. `anImportSurvivesAKillAtEveryStep` imports anew from a copy of the folder at each sync and rename. Power cuts during it were not tried.
- **Not carried over:** the hosts' own note of which letters were fetched, since it was unsigned. Desks mark them at their first check. And the lineages: two disks that go back to backups *during* the upgrade raise no warning.
- **Format 1** (`15ca741`, `557cbaf4`) is still refused. Its rosters and host keys differ from version 2 only in their first byte, but its items' headers, and so their ids, have another version, and its desks have no chain of prekeys.

## What the old stories found in the store

They were ported before they were first run, and five failed for a reason in the store:

| story | fault |
| --- | --- |
| `aHostThatWasOnlyPausedWhenItWasAbandonedForwardsWhatOnlyItHas` | A replaced host that came back was told that it could be switched off before anyone had copied from it. An operator who obeyed would have lost a confirmed tip |
| `theyAreToldAgainAfterTheyHaveBeenRestoredFromBackups` | Once drained, it was never called again |
| `aFileThatWasLostWithItsRowIsCopiedAgain` | A count of chunks outlived its record, so the host signed for a file that it did not have |
| `aFileThatCannotBeLookedAtIsNotTakenForLost` | One unreadable file kept the whole disk closed |
| `theOnlyHostMendsADamagedRowFromTheItemItself` | A flipped bit in a proof of work erased the only copy of a letter |

## On real processes

One run, on loopback, with ten routers on three busy cores. `179b17f6` made a newsroom of two hosts and two desks, with a tip of 700 kB and a reply, and its hosts were killed. This version then started on the same folders and keys.
`migrate` took 1 s and `publish` 20 s. The old phrase read the reply, and a desk that had never fetched got both tips and the file. A third host served 7 s after its start, and so did a replacement. The host that it replaced said that it could be switched off 20 s later.

## Size

Lines of Java in `newsroom/src/main`, at `179b17f6` and just after the move: `host` 3,106 and about 900; `admin` 1,618 and 1,125; `protocol` 461 and 335; `upgrade` none and 790. The module went from 21,632 to about 17,900.
But `store` has about 7,200, of which some 1,700 came from the newsroom. So the two together are larger than the newsroom was, where the design had expected 1,500 new lines.
