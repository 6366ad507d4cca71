# A newsroom with one host stays closed after a restart, until someone runs `publish`

    Findings: new
    Status: fixed
    Test: AdministrationTest, MigrationTest

After its only host has restarted, nobody can read, and sources are asked whether to send unchecked, until `newsroom publish` is run. That breaks [T17](../../verify/promises/promises-newsroom.md): when faults end, commands succeed.
Nothing is lost, and nobody is told anything untrue. Run two hosts or more.

**How it showed.** It is the cost of [the cure for an only host](only-host-believed.md), whose second reader pointed it out. On real processes, three minutes after a plain restart, a source and a desk were still refused. After `publish` the desk showed the tip.
`theOnlyHostIsReadAgainAfterAPlainRestart` shows it.

**Why no fix is possible.** T13 says that a host that restarts, with any disk, is not believed alone. Roster R names host 1, and Ben. Host 1 stops, and starts again a day later with the disk that it had when it stopped.

- In world A nothing has happened meanwhile. The administrator and the desks are offline.
- In world B it ran during that day, and has been restored. Meanwhile host 2 was added, Ben was removed, and a reply was confirmed. Host 2 is down, and the administrator and the desks are offline.

Host 1 has the same disk in both, and it and a source get the same packets. T17 wants the source served in A, at some time. The same then happens in B, where the reply is missed and the tip is sealed to Ben.
One of the two promises must give way, and a right answer ranks above time.

**A further reader agrees,** after trying these:

| idea | why it fails |
| --- | --- |
| A witness outside the disk: a file in memory, the boot's id, or a counter in hardware | Let host 1 be stopped for the whole day in B, while `--abandon` publishes the newer roster. Nothing on its machine differs from A. A snapshot of a rented server also takes such witnesses with it |
| A record with the floodfills | They keep nothing on disk, and in B nobody is up to renew it. Its absence must count as A |
| The desks vouch | In A none is online. If the host waits for one, that too is a person, and in B it may be Ben |
| The source remembers the newest roster | A source keeps nothing but the phrase, and a new one has only the invitation |
| A longer wait | Host 2 can be down for longer |
| Reading with a warning | The warning would never go, which T17 also forbids. A tip cannot be unsealed by a warning |
| No roster with one host | When one of two hosts is gone for good, the newsroom would be closed until a person had found another machine. Two hosts on one machine would vouch for each other after a snapshot |
| `publish` on a timer | It needs no key, so it can run on another machine that always has the newest file `roster`. That is a second party, which a second host does better. On the host's own disk it would be restored too, and vouch for R in B |

## On the store

All of the above is about the hosts of `179b17f6`. The proof stands, so on [the store](../decisions/newsroom-on-the-store.md) a newsroom cannot have one host. `init` refuses it, and `migrate` makes a key for a second: `aNewsroomHasTwoOrThreeHosts`, `anOnlyHostIsGivenASecond`. When one of two is gone for good, the newsroom is closed until another machine runs, which is the cost that the table names.
