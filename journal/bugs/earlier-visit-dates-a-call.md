# A card of one visit can see the call of the next

    Findings: new
    Status: fixed
    Test: ClientRouterTest

If a source's program is ended and started again within minutes, a router that saw the first start may see the second visit's call, as a floodfill or as a far end of the host. After "there is no safe way", or any other failure, wait for an hour or more.

**How it showed.** Found by the author of [the cure for cards with a second role](card-cannot-be-spared.md), on attacking it, in virtual time.

**Cause.** Witnesses were kept in a router's memory, and each start draws its cards anew. A desk that was refused starts a new router at its next check, two to four minutes later, and the source's pages start one at each try.
The match is weaker than within a visit: the machine sees a start without a call, and later a call without a start.

**Mended for desks, and within one run of the source's pages.** A router hands its witnesses to the next, each with the time when it was last sent a packet (`WitnessStore`, `ClientRouterTest`). The pages keep them in memory.
A desk keeps them in its vault, and writes them as they change. They are a new kind of record, which earlier programs ignore and backups leave out.
The cost is that a desk that was refused once is now refused for ten minutes, and not only until its next start. [A short partition can cause that](partition-hides-the-lower-half.md).

**Mended for a desk that is killed.** It wrote its witnesses only when it had tunnels and when it closed its router. So a kill lost whom it had dialled since, and after ten minutes open it lost them all.
Now a router makes a checkpoint before each packet that the last one does not cover. A checkpoint dates each witness 30 s ahead, so that a busy link needs only one in that time. `WitnessWriter` saves the latest in the background.
Three tests of `KilledDeskTest` fail if checkpoints end once the desk has connected, and one if they are not dated ahead. A real desk among twelve loopback relays was killed 100 s after it had connected. Its vault dated its witnesses 100 s before the kill without the cure, and 2 to 6 s after it with the cure, for four writes.
The cost is a few small writes to the vault each minute while a desk is open, and after a kill a refusal can last 30 s longer. The record's format is the same.
To hold each packet until its checkpoint is on the disk was rejected: the vault can be busy for seconds, and guards would seem dead meanwhile.

**What remained.**

1. A new run of a source's program knows nothing of the last. Nor does one of `newsroom publish`.
2. A router that has heard nobody at all hands over nothing, though its packets may have arrived. It has tried peers of any role, so to count them would refuse calls for ten minutes after most starts without a line in a small network, and after a dead list of cards.
3. A desk that is killed forgets a relay that it first dialled during its last write to the vault, or while its disk refused writes.
4. The order can be reversed: a floodfill that saw one visit's lookup may be drawn as a card by the next.

**Why the first has no cure that we can take.** A source's program leaves no trace, on purpose: a file that names relays and times would show a search of the machine that it was used, and when. So a new run cannot tell whether there was an earlier one, nor what list it had.
It must then be safe whichever relay was dialled a moment ago, and with a short list that can be any relay, a far end of the host included. The source has no say in the host's far ends. That leaves these ways:

- *Every run waits for ten minutes before its first call.* Each witness of an earlier run has then expired, so this is a cure. But every source would wait, with the program open on the screen, to protect the few who start twice.
- *A run stays for ten minutes after its last packet.* A person can end it, and will, since it has just failed.
- *The network remembers.* Whoever is asked "has this address been here?" is a new witness, and is trusted with the answer.
- *Every run treats all cards that it might have drawn as witnesses.* This helps only if the list is the same, and then the far end is refused again anyway. It would cost up to half of the replicas at every visit.

So each of these cures costs a trace or the wait.

**The second reader does not agree that no fix is possible**, so this stays open. The wait is a cure, and whether it is too dear is a choice. The list also lacks a way: to leave the witnesses in memory that outlives the program and expires by itself,
such as a detached process or a key of the kernel with a timeout. That is a trace for ten minutes, but none on a disk. It was not tried. And the argument covers only the first of the four.

**Attacked.** On real processes, the hand-over [refused the next try after a start without a line](retry-refused-after-no-line.md), which is mended. A desk whose guard had become a far end was refused, and again at its next start.
The program from before the change opened a vault that held witnesses, and fetched with it. The hand-over in the source's pages had no test. It has one now, which fails without it. Backups and clocks that are set were only read.

**Attacked again**, for the writes in the background, on real processes. A desk was killed or interrupted ten times within 90 ms of a write, and then fetched with no sign of damage. Its page was locked and unlocked eight times while its router started.
With a read-only folder, and with every write refused by a limit on file size, it reported the disk; it worked again afterwards, also without being closed. A backup then succeeded. Nothing was found. A disk that is really full, and the races with closing, were only read.

**Fix, on Linux.** The second reader's way. A program that has no vault keeps its witnesses in a key of the kernel (`KernelKey`, `WitnessStore.inKernel`), which expires ten and a half minutes after the last checkpoint.
That covers `tip`, the source's pages, `newsroom publish` and `mail-hosts`. Kernel memory is never swapped. The key gets its timeout before any other process can see it, so a kill cannot leave it for good.
A detached process would have worked on every system, but it shows in any list of processes, and it can be swapped. Programs on a testnet keep to their own memory, since one machine runs many testnets.

`ClientRouterTest.norThatOfTheProgramsNextRun` starts two real routers whose stores share only the key's name. `SecondRoleTest.norJustAfterwardsWithOtherCards` has no kernel, and now hands the witnesses over as the driver does.

**Cost.** For ten minutes after the program has ended, whoever has the user's running session can read from the key which relays and bridges it used, and when. Shutting down removes it. And a source that was refused is now refused for ten minutes, as a desk is.

**This does not mend the whole kind.** Other systems, and cases 2 to 4 above, are [a bug of their own](witnesses-are-forgotten.md).
