# A second reading of the final commits

2027-01-08. By a model that wrote none of it, in under twenty minutes. It is by reading, and one experiment on Linux on x86-64. No router was put under load or faults. Nobody has read this reader's fix.

## Found, and fixed

[The optimising compiler's switch could use a dead reference](../bugs/compiler-gets-a-dead-reference.md). Its test failed before the fix.

## Read, with no other finding

The net change to code, tests and JVM options from `3f46ac0b` to `42c14851`, `HugeCodePages`, and the nine fixes of [the reading before](second-reading-of-the-last-changes.md). Tunnels and transfers were read only as diffs.

- **A slow batch.** What is left is bounded, kept in order, and read again behind a bridge. Its copies have no spare bytes, and the links' dispatch checks lengths first.
- **Other systems.** Windows's bundle does not get `daemon.options`. A JVM whose tables are not found keeps both compilers. Huge pages do nothing without Linux's policy file, and an error is ignored. Neither needs a module that the bundles lack. None of this was run.
- **The store.** The one insert and the one deletion both drop the cached row, and each transaction's end clears the cache. A shared read runs under the shelf's lock.
- **The harness.** A cancelled connection is closed as the application's. One that the router had closed first is still the router's, so the rule is as strict. The fix has no test.
- **Changed tests.** `OldMailTest` only gains cases. `ClientOnlyTest` asserts the opposite of before, since the behaviour was taken back. `HostedMailTest` keeps its assertions. `CatchingUpTest` keeps its upper bound, but has lost its lower one.

## Doubts that are left, from reading alone

- A turn's second counts from its start. If applications take all of it, the turn reads one packet.
- `HugeCodePages` has no test.
- A peer announces a transfer with one datagram, where it had to begin 256 KiB. Whether that lets it have more paths drawn was not traced.
- A hop's report now has a stalled tunnel replaced even while all are stalled, at a hidden address too. How much faster that lets paths be drawn was not measured.
- `HiddenPixels` takes a WebP's canvas for opaque after an opaque first frame, even one that covers only part of it. Later blended frames then go unchecked.

## Not reached

The docs of these commits, `WindowTuner`'s new constants, and every frame handler's use of a packet's spare bytes.
