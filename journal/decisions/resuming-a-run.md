# Resuming a run

**The problem.** A host that has restarted needs both others to catch up, so [one dead host and one restart close a group](../bugs/restart-beside-a-dead-host.md). Call the host that serves A, the one that restarts B, and the dead one C.
The first guess was that leases on the network's time would end that, since the earlier proof rested on a replacement that A had not heard of. That guess was wrong.

## What lost

All were tried in Spin, with perfect clocks, and none was built.

| option | result |
| --- | --- |
| A lease shows that A has not been replaced, and B catches up from A alone | `seats.pml -DLEASED_DONOR` fails with one old disk and no replacement at all. B and C confirm a record that A has yet to copy, C dies, and B comes back on an old disk. The earlier proof was about writes, and this is a read |
| While C is silent, B lets A copy its log and promises for a time to confirm nothing with C. Within that time A vouches for B's next run | The model below holds without twins (`-DNO_TWIN`, 30 states), and fails with one. B's backup is started elsewhere, and A vouches for it. B has only been cut off, outlives its promise, meets C, and confirms a record that the other two lack. That is a split with no double fault |
| The same, and the promise lasts until A releases it | `-DFOR_EVER` fails the other way. C was only cut off, and A dies before it is back. B and C then stay closed with one host down, where today they serve |

The last two fail for one reason. A and a new run of B must serve for good, and so must B and C. They share no machine, so only proof that the old B is dead can keep both from happening, and time is no such proof.

```promela
/* While C is silent, B lets A copy its log, and promises to confirm nothing with C. A's lease ends before B's promise does. */
bool lease, promised, bAlive = true, started, vouched, confirmed, aDead;
bool hasA, hasB, hasB2, hasC;

active proctype group() {
end:
    do
    :: d_step { bAlive && !aDead && !started -> hasA = hasA || hasB; promised = true; lease = true }
    :: d_step { lease -> lease = false }
#ifndef FOR_EVER
    :: d_step { promised && !lease -> promised = false }
#endif
    :: d_step { !started -> started = true; bAlive = false }        /* B reboots, perhaps on an old disk */
#ifndef NO_TWIN
    :: d_step { !started -> started = true }                        /* or its backup starts on another machine */
#endif
    :: d_step { started && lease && !aDead -> vouched = true; hasB2 = hasA }
    :: d_step { bAlive && !promised -> hasB = true; hasC = true; confirmed = true }
    :: d_step { vouched && confirmed -> assert(hasA || hasB2) }     /* a read of A and the new run */
    :: d_step { !aDead && !started -> aDead = true; lease = false }
#ifdef FOR_EVER
    :: d_step { aDead && bAlive && !started -> assert(!promised) }  /* only A is down, so B and C must confirm */
#endif
    od
}
```

## What was chosen

The machine itself can give that proof, as long as it has not rebooted: a lock shows that the old process is dead, and a few bytes in memory show what its disk had. That is the trust that a run already puts in its process's memory.

| choice | why |
| --- | --- |
| The same run goes on | A new run would outrank a twin that it has not heard of, and lack that twin's records |
| Only if not both others serve | A new run trusts no memory, and is the path that every start then tests |
| Sums over the rows, and no counter in the database | No format changes, and a disk that has gone its own way cannot pass by having counted further |
| Both states during a commit | A busy host is nearly always in one |
| An hour at most | A host that serves on an old roster or with overdue letters should be rare, and it bounds the snapshots that can deceive |
| `RuntimeDirectory` under systemd | The unit's `RemoveIPC` empties `/dev/shm` at each stop |

The first version had a bug, which the store's search found at its 44th seed. A host that a twin had ousted went on saving its view, and its next process resumed the twin's run.
After that, 900 new seeds from 870001 broke no rule.

## Not built: an orderly reboot

B could hand its checkpoint to A as it stops, and A give it back once. That is unsafe by itself: B starts, lets A be replaced, goes back to the disk of that stop, and reaches only the old A.
So the checkpoint must expire, and B's disk must record it, and be no donor to a successor of A until then. That has not been modelled.
