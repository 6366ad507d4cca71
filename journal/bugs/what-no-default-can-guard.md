# Some advice has no default that could replace it

    Findings: K53
    Status: no fix is possible
    Test: SharedMachineIT, RoleTest.anAddressWhoseLocationIsSecretKeepsToFourTunnels, SecondRoleTest.aCardWhoseOwnerRunsTheHostCannotTellWhoSentATip
    Found by: a model reading the documents and the journal, at bac96f4a

The rest of this finding is mended: [`--testnet`](testnet-was-consent.md), [arguments and exports](secrets-in-arguments-and-exports.md), [the port](hidden-router-on-the-known-port.md), [a bridge's log](stopped-bridge-logs-its-users.md) and [a slot's server](slot-answers-for-a-dead-server.md). No code was tried for these.

- **`--max-guards` also lifts the limit on tunnels.** The default keeps both limits, and the option's help names both effects. Four tunnels cannot use a fifth guard, so for one address it would otherwise do nothing.
- **A newsroom's own cards or bridge.** An invitation's routers need consent, and it can carry no bridge. Of a card that came another way, [nothing shows who owns it](second-machine-matches-times.md).
- **A relay on a hidden router's machine.** A router could look for one, by the well-known port or among listed addresses. To refuse to start then would let any local user, or any neighbour behind its NAT, keep the address offline, against promise 4.
- **A roster runs out after 35 days.** That is the bound on how long hosts can hide a dismissal. To renew it unattended, the root key would have to be online. Sources are refused with the reason.
- **A drop's address dies with its first three hosts.** It names them because its owner publishes nothing, and no directory may say where they went. Senders are told of the failure.
- **Unread mail in a drop expires after 30 days.** Hosts have no forward secrecy, so this bounds what a later theft of the keys opens. The owner is told of the gap if that stream goes on.
- **The browser's own DNS queries go round a bridge.** The pages are on the loopback and cause none. What else the browser asks is the same as on any other day, and is another program's doing.

**A second model, reading it at 15300e78, agrees with all but the third.** Its objection holds for a port or an address, which a stranger can fake. But a hidden router could hold a lock in a folder that only its user can write, and the *relay* could be the one that refuses to start.
That keeps no address offline. It catches only two routers of one user.

**That is built** (`SharedMachineLock`). A hidden router that starts beside a running relay warns, and the relay's next start is refused. To stop the running relay would itself point at the address that came online just then.
Routers in different network namespaces, or bound to different addresses, count as different machines, or no test network could run without `--testnet`.

**Read again, by a model that wrote none of it.** The cases of the NAT, the cards, the roster and the drop's address hold. `--max-guards` could be two options, and 30 days could be another number. Those two are choices with safe defaults, and no proofs.
