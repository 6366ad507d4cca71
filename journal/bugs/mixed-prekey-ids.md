# A session init could name two prekeys

    Findings: D1, X1, X2, D2
    Status: fixed
    Test: MixedPreKeyIdsTest, PreKeySchedulesTest, ReplayingGatewayTest

**How it showed.** A message arrived from an address that had sent nothing, and the forger could read the answers. A stranger so
posed as one newsroom host to another, and listed its letters. A relay could also have a true message delivered twice.

**Cause.** Each part of a session init names a prekey, and that id is not authenticated. The key came from the part that arrived last,
and the replay cache and the check that the key was still live came from part 0. With two live keys, a relay could have the tag
remembered in the wrong cache. And a worker could compute with a secret that had been erased to zeros, which everyone knows.

**Cure.** Any one of the three stops the forgery, and either of the first two stops the repeat.

- `SessionInit.join` rejects parts that name different prekeys. That also keeps one proof of work from buying many attempts.
- `SessionResponder.accept` requires that the very key that the worker used is still live. That also covers a new key with the id of an erased one.
- `PreKeys` overwrites an erased secret with its hash.

**Cost.** None: honest parts always agreed.

**Rerun.** The review's `pose` attack on ten real routers sent its 24 MB across an erasure, and the application got no message.
Its `false-host` attack, one try on a testnet with a newsroom, had no forged session accepted.

**Attacked.** By reading: a replay after its stream was evicted, to the unpublished twin, while a worker runs, and with the replay caches short of memory.
A tag leaves its cache only with its key, so none gets through. The search under short memory (`FaultSearchTest`) replays up to half of all datagrams, and doubled nothing.
