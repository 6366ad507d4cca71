# Changed tests, checked by someone else

2027-01-05

When a fault test fails, the system must be mended. If the test is wrong, it must be replaced by one as strict, and someone who did not write the change must check it.
This is that check, for the changes from `15ca741` to `f29bcdb`. Everything was run in virtual time or simulated, on the default seed unless others are named.
[The second check](#the-second-check) covers the changes since `7d5b5f7f`.

## Weaker, and the old test failed then

All have since been restored by mending the router, but for a signal's 5 ms, which no line of that speed allows. See [the surge](../decisions/surge.md) for the first three, and [the loosened tests](tests-on-other-seeds.md) for the rest.
The second check confirms that.

| test | the change | the old test then | what is no longer caught |
| --- | --- | --- | --- |
| `LoadTest.overloadNeitherCollapsesNorLasts` (`1c777bc`) | The gateways carry 4 datagrams a second, not 3, and only once the streams are open | **Nothing is delivered** at 3 a second, against a limit of 75% of what the gateways carry. At 4 from the start, 65% | First contacts that starve at a slow gateway. The test's gateway is a model; no real gateway was tried |
| `CongestionStateTest.aDestinationThatIsNoPartOfASurgeIsNotRefused` (`1c777bc`) | Deleted | 69 of 90 streams start, against over 85 | A destination that goes from 2 to 3 streams a second under congestion is held back |
| `CongestionStateTest.notForEverSinceTheNetworkMayHaveShrunk` (`1c777bc`) | Deleted | 55 of 60 start, against under 20 | Steady load hardly yields, even after 12 minutes of congestion |
| `StuckTunnelTest`, inbound (`af7951e`) | It picks a sender whose own tunnels are not stuck | 5.6 s, against 5 s | Both ends stuck at once. The outbound case tests only one end, so it does not cover this |
| `LivenessTest`, three stalls (`ef3b340`) | The last ends at 2.1 s, and once ended at 2.7 s | The link fails | Stalls of 2.1 to 2.7 s. The reason is sound: another test wants a silent link failed within 2.5 s. It is stricter than at `15ca741` |
| `PacingTest`, two cases (`5e54944`) | A signal may wait 25 ms, not 5; relayed frames get 48 a second, not 50 | 9 ms, and 49 | Little. Both tests were minutes old, and their first limits allowed for no packet in progress |

## Weaker, and now mended

| test or rule | what it no longer caught | now |
| --- | --- | --- |
| The newsroom's judge, "only a host of a roster not yet seen" | It asked the program under test which hosts it knew. With a `HostGroup` that ignores added hosts, 400 seeds gave no false "erased" | The judge follows the hosts' rosters itself, and finds 6. Without that fault, 0 of 3,000 seeds from 900001 fail |
| The search ignoring `formation` in plans with full relays | A network in which no destination ever became ready | Ignored only while at least half become ready. In 184 such plans, 14 had some that did not, at worst 33 of 117, and none fails |
| `ExplorerTest`, the regression scenarios | One would pass if its restart came to be counted apart | None may be |
| `FailoverTest`, a stalled tunnel (`b5796cc`) | It passes when `suspect()` sends no echo, since its datagram finds the stall | A second test uses suspicion alone. It fails without the echo, and passed on 60 seeds with it |
| `link.CongestionTest`, a longer route (`5e54944`) | Stricter after 3 s, but starvation that sets in after 8 s | Both spans are measured |
| `UdpSocketTest.exchange` (`6e83361`) | Ordinary packets that are set aside as deferrable | Only deferrable ones may be |
| `CongestionStateTest`, steady load (`1c777bc`) | A load that does not grow being held back | The old case and its limits are back |
| `LoadTest`, open streams (`1c777bc`) | Gateways of 3 datagrams a second | That rate is back, and has since been applied from the start |

## Weaker by design

| test or rule | what is no longer caught |
| --- | --- |
| The newsroom's judge: a hostile host that keeps restarted hosts stale is removed | One host can close a newsroom until the administrator acts. The threat model says so. It happened in 5 of 3,000 seeds |
| The newsroom's judge: `REPLACEABLE` waits for the roster | A lost tip, if a disk is replaced while a change of hosts is unpublished, though no host warns |
| The newsroom's judge: erasing a thread; "refused" | Letters that were not sealed to the desk may stay (a former colleague's replies no longer may), and a hostile host may keep what it refused. The sentences were changed to match |
| The newsroom's judge: `READERS`, and the stories drawn | Facts that changed during a command; an invitation that names only a hostile host |
| `CongestedTunnelTest`, overload (`e10bfbc`) | Three moves in 10 s, where none was allowed in 1 s. The budget is pinned exactly |
| `IncumbentTest`, `FloodfillTableTest`, `EclipseTest` | A stranger in another /24 of the subnet is now a member. A subnet still gets one replica of a record |
| `SmallNetworkTest` | A network with one floodfill, which no longer forms |
| `CrowdTest` (`8cd0e68`) | A flood through thin relays that lowers no share |
| `oneRelayCannotThrottleADestination` | Two crowded tunnels that throttle one. This was as at `15ca741`. It has since been restored |
| `PromiseScope` | Misses of promise 4 where a stranded newcomer was one of six relays. It reads only the plan, and such plans are now run and listed, but their misses fail no seed |

## The rule for counting a restart apart

It reads the faults as they were dealt, and nothing that a router did or saved. **As written it is wider than the rule that was proposed,** which counts a restart apart only if
the router is never in a group with a prober and three relays. It also counts one apart if the two ends are connected, but not for 45 s on end in time; if the run ends too soon; or if there
was no prober.

The plans of 34,000 seeds (7700000 to 7703999 and 7710000 to 7739999) were searched for such restarts, and those seeds were run. Every restart that was counted apart for its connections had none to any
prober for the rest of the run, so the proposed rule agrees. Seed 7728695 had no prober, since no other router with a destination was up at the restart. Faults whose victims are chosen during the run
were not searched. The rule was left as it is, and has since gained [one case](#the-rule-for-a-router-that-a-nat-isolates).

## As strict

| test | why |
| --- | --- |
| `RestartTest`, one live bootstrap peer | "Ready after 7 s" is back, with three floodfills up |
| `LivenessTest`, an idle link's death | 4.8 s and 25 s are back, at five phases. It allows 121 keepalives and not 101, which is their price. It no longer describes links between relays that carry only outbound tunnels: see below |
| `DeliveryTest`; `SimulationTest`; `CongestionStateTest`, a surge | 155 ms; 0.002; and 5 streams and 20 s are back |
| `StreamAdmissionTest`, for `WaitingListTest` | Both cases, with exact times |
| `BusyPeerTest`, for a case of `stream.CongestionTest` | Refusal within 10 s, with nothing sent, and other peers unaffected |
| The two `FairQueueTest`s, merged | All five cases keep their limits |
| `AttackTest`, a full table; `OverloadTest` | The tests were wrong. The first gains an assertion, and the second more load |
| `ExplorerTest`, a wiped router | It must now pass, where it was excused |
| `PowDifficultyTest`, `SessionManagerTest`, `BenchIT`, `PlantedFaultsTest` | Their numbers follow a constant or a new check |
| `DeskSafetyTest`, `SealedLetterTest`, `PeerBackupTest`, `GuardSetTest`, `DeadHotKeyTest`, the NACK tests | The same assertions, or more |
| `NeighboursTest`, `ModulesTest` | Each allows one more thing: stateless workers, and SQLite in the simulator |
| `verify/audit`, the lab's checkers, the scenario files | Renames, a new packet flag and a new check. No limit changed |

There was not yet [a rule](#the-rule-for-lines-too-narrow-for-their-receipts) for reporting a narrowed busy destination apart. The rewritten `newsroom_pages.py` and the scripted renames were not compared line by line; for the renames, only the tests' numbers were.

## One later change

`verify/newsroom` at first read each host's `status` once, at the end. On seed 17 a host still warned of refused mail 44 s after its disk was freed, since it renews its warnings once a minute.
The check now allows the 120 s that it allows for catching up. A second reader finds that **weaker in time**, though no document promises a quicker answer; a warning that never clears is still caught.

## The second check

2027-01-05, by someone who wrote none of the changes. It covers `7d5b5f7f` to `6a33da10`, outside the newsroom. I read the differences in the tests, their fixtures, the lab's checkers and `verify/`,
but not the backup format's test vectors. I ran only the five restored classes, `SuspendTest` and the client's tests, once on the default seed. All passed.

### Weaker

| test or rule | what is no longer caught |
| --- | --- |
| `./check`, a run during which the machine was suspended | Any violation in that run, and not only timeouts. See [below](#the-void-run) |
| `StaleMappingTest`, behind NAT (`e48266e3`) | A wiped router behind NAT that has mappings to every router that it hears of takes itself for reachable for good. The test caught that. When the mechanism changed, the test gained three strangers, and went from nine relays to six. [The defect is recorded](../decisions/netdb-hostile-lists-and-nat.md), and not mended |
| The fault search, a wiped router that a NAT isolates | Misses of promise 4 while it is isolated. They are printed and counted, and fail no seed. See [below](#the-rule-for-a-router-that-a-nat-isolates) |
| `LivenessTest`, an idle link's death | By design, links between relays that carry only outbound tunnels have slow keepalives. Their new test allows 25 s to notice a death, where ordinary links keep 4.8 s |
| `PacingTest`, a signal's wait | The 5 ms is not back. The test was wrong, since one packet takes 10 ms on that line. Its successor is as strict about the router: at 60 phases, the signal leaves in the same millisecond |
| `PeerBackupTest` | By design, a subnet may deposit 8 to 39 backups, where it was 8. The client-only case allows 30 s for another router's first backup, and not 5; a new case keeps the 5 s |
| `PlantedFaultsTest` | Assertions are off in runs with a planted fault. That loses little: the checker is under test, and the runs without a fault keep them |

### The void run

**The [diagnosis](../decisions/suspended-machine.md) is right.** The audit's record has no event for 6.3 s from 98.7 s, and the wall clock then steps by 42.8 s, at the time that the kernel's log gives. All 19 timeouts fall between 111.2 and 112.4 s.
The first had been sent at 98.0 s, so it had waited 56 s, against the sender's limit of 52. Nothing failed later, and nothing was handed over twice. The three other tests left no such record, but their Maven run spans that moment.

**It is not a rerun until the tests pass.** The condition does not depend on the result, there is one rerun, and its result is final.

**It is not as strict, either.** A suspend explains a timeout, and never a duplicate, lost mail or a linkage. Yet the whole verdict is discarded, even for a violation that came before the suspend,
and the script ends with "All checks passed." Any forward step of the wall clock by 30 s has the same effect. `SuspendTest` runs the core in virtual time, so it does not cover the daemon or its mailboxes.
To be as strict, the audit should report broken safety rules by an exit status of their own, which fails a void run too. A void run's test reports should be kept, and its failure named in the last line.

**The rest of the script is sound.** With stand-ins for its commands, on 4 and on 32 cores, each of its 14 parts fails it. All 207 test classes match its patterns.
A future test outside its module's package, or an `IT` outside `daemon` and `lab`, would be skipped without a message.

### The rule for a router that a NAT isolates

It reads the scenario and the faults as they were dealt, and nothing that a router did or saved. Its three conditions are those of [the argument](../../docs/promises.md#the-one-case-that-no-design-passes), with the simulated NAT's own 30 s.
It is wider than that in two rare cases, which I found by reading and did not search for. A router stays isolated if it restarts again from an old disk that has peers. And if the isolation ends more than 45 s after the restart, the restart is not judged at all.

**Under those three conditions, no design passes,** with or without anonymity. I tried to find one and could not: the router must name a live address, and has nothing that depends on which addresses are alive.

**That is not so for every real NAT.** Two designs that are not built would pass on some, and I see no anonymity that they give up. The router could ask its NAT for a lasting port mapping, by PCP or UPnP.
Or a holder, which knows the router's address already, could send an ICMP error that quotes the router's packet to a dead bootstrap peer (Müller, Evans, Grothoff and Kamkar, *Autonomous NAT Traversal*, 2010). I tried neither.

**The finding covers this case alone.** It does not cover the others that [backups do not cure](../../docs/protocol/peer-backup.md#what-it-does-not-cure), such as a bootstrap list that has been dead for over two days, which the search's short runs cannot draw.

### The rule for lines too narrow for their receipts

`OverloadedLines` reads only the plan. It changes no verdict and no main figure, and the report gives both groups. Its 150 bytes a receipt are no more than a full packet of eight costs, and it allows nothing for other traffic, so it errs towards setting too little apart.
**It is wider than needed in two cases,** both found by reading:

- It counts a receipt for each message, though one acknowledgement can confirm several messages of a stream. That matters where they come in bursts, and hardly in `narrow-host`, where they are 3 s apart.
- If two events set one router's uplink at once, the simulator uses the later rate, and the rule uses each. In `narrow-host` at 256 kbit/s, a busy router that is also among the fifth at 512 may be set apart while it has 512.

Being set apart does not show that a destination copes. [At 256 kbit/s](../decisions/smaller-receipts.md) it confirms 114 messages a second of a possible 200.

### Restored

| test | compared with | now |
| --- | --- | --- |
| `LoadTest.overloadNeitherCollapsesNorLasts` | before `1c777bc` | Gateways of 3 a second from the start, and 75%. It also runs 4 |
| `CongestionStateTest` | before `1c777bc` | Both deleted cases have their loads and limits, and two tunnels cannot throttle a destination. The helper reports requests and round trips, where it reported bytes, as the mechanism now needs |
| `StuckTunnelTest`, inbound | before `af7951e` | The same sender and limit. The changed case stays as well |
| `LivenessTest`, three stalls | `4b8bcdf` | 2.7 s, while a restarted neighbour must still fail the link within 2.5 s |
| `PacingTest`, relayed frames | before `5e54944` | At least 50 a second |

### As strict, or stricter

| test | why |
| --- | --- |
| `OverloadTest`, `CongestedTunnelTest`, `LivenessTest`'s count of keepalives, `ExplorerTest` | Each gains a limit, or has a lower one. Seven open scenarios became regressions with only their descriptions changed, and none may miss because of a NAT |
| `CrowdTest`, a thin line; four cases of `PlantedFaultsTest`; `ShaperTest` | The tests were wrong. The first two now always have the load that they need, and the third has the right mean with the same tolerance |
| The rest of `PeerBackupTest`; `PeerListsTest`, for `SealedPeersTest` | Every case has a successor with the same timing, but for the constant size of a sealed list, since lists are now public |
| The audit's control in `wiped` | Relays now rejoin by design. The new control can verify no list, and must still stay out |
| `ConnectivityTest`, the deleted case | It tested a label that excused nothing, and which is gone |
| `NackTargetTest`, the stream's and tunnel's vectors, `FloodfillTableTest`, `CrowdedSubnetTest`, `RelayRolesTest`, `TunnelAdmissionTest` | They follow a format or an argument, with the same assertions |
| `GuidesIT` | The same commands on free ports. It no longer shows that the guides' own ports can be bound |
| `VirtualNetwork` and `SmallNetwork`, with `MemoizingCrypto` | It caches three pure functions, by copies of their arguments |
| The other tests of `daemon`, `node` and `client`; the rest of `verify/` | Renames and reworded messages. No limit changed |
