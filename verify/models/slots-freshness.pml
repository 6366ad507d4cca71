/*
 * Promise 3 for each slot: a lookup never gives a version that the router in that slot replaced 30 s ago or more.
 *
 * freshness.pml has the clocks' errors, so here they are exact, and a signature is good for the whole of the promise.
 * Two routers sign with the same key, and their version numbers can be equal. Floodfills are the adversary: it keeps
 * any one signature, and shows it at any time, under either slot's number, with the leases of any version of either.
 *
 * Each of these removes one safeguard:
 *   UNSIGNED_SLOT     the signature does not cover the slot
 *   UNSIGNED_LEASES   it covers the slot and the version, but not the leases
 *   FRESH_BY_ADDRESS  a cached record is used for as long as any slot's signature is fresh
 *   TWO_WRITERS       both routers take the same slot
 */
#define PROMISE 3
#define HORIZON 7
#define ROUTERS 2
#define VERSIONS 2
#define NEVER 99

#ifdef TWO_WRITERS
#define SLOT_OF(router) 0
#else
#define SLOT_OF(router) (router)
#endif

/* A lease set is named by its router and its version. */
#define SET(router, number) ((router) * VERSIONS + (number))
#define IS_CURRENT(set) (now - replacedAt[set] < PROMISE)

short now;
byte version[ROUTERS];
short replacedAt[ROUTERS * VERSIONS] = NEVER;

bool held;
byte signedSet;
short madeAt;

active [ROUTERS] proctype owner() {
end:
    do
    :: d_step { version[_pid] + 1 < VERSIONS -> replacedAt[SET(_pid, version[_pid])] = now; version[_pid]++ }
    :: d_step { held = true; signedSet = SET(_pid, version[_pid]); madeAt = now }
    :: d_step { now < HORIZON -> now++ }
    od
}

active proctype reader() {
    byte slot, set;
end:
    do
    :: atomic { held && now - madeAt < PROMISE ->
        slot = SLOT_OF(signedSet / VERSIONS);
        set = signedSet;
#ifdef UNSIGNED_SLOT
        select(slot : 0 .. ROUTERS - 1);
#endif
#if defined(UNSIGNED_LEASES) || defined(FRESH_BY_ADDRESS)
        set = SET(1 - slot, signedSet % VERSIONS);
#endif
#ifdef FRESH_BY_ADDRESS
        slot = 1 - slot;
#endif
        assert(IS_CURRENT(set));
        assert(SLOT_OF(0) != slot || IS_CURRENT(SET(0, set % VERSIONS)));
        assert(SLOT_OF(1) != slot || IS_CURRENT(SET(1, set % VERSIONS)));
        slot = 0;
        set = 0 }
    od
}
