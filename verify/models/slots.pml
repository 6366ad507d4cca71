/*
 * Promise 1 when two routers serve one address: a stream's messages are handed over at most once in all, and in order,
 * although neither router knows what the other has read. And no stream is given to a router that was dead before it began.
 *
 * The network is the set of everything ever sent: any of it may arrive at any time, any number of times, or never.
 * exactly-once.pml shows that one incarnation opens a session at most once, so that is taken as given here.
 *
 * Each of these removes one safeguard:
 *   DATA_WITH_INIT     a session init for a slot carries the first message, as one for a sole router does
 *   EVERY_ANSWER_WINS  a slot that answers late is sent the messages too
 *   FAIL_OVER          a stream whose slot is silent goes on at the other, from the first message without a receipt
 *   TRUST_THE_RECORD   the sender chooses a slot whose record is fresh, without waiting for its answer
 *   ANY_INCARNATION    another slot's incarnation is taken for a restart
 */
#define MESSAGES 2
#define SLOTS 2
#define RUNS 3
#define NONE 9

/* The routers. Each start has a new incarnation. */
byte incarnation[SLOTS];
bool down[SLOTS], open[SLOTS];
byte next[SLOTS];

/* The network. The latest session with slot s is for the incarnation triedAt[s], and has carried base[s] up to sent[s]. */
byte triedAt[SLOTS] = NONE;
bool answered[SLOTS];
byte base[SLOTS], sent[SLOTS], receipts[SLOTS];

/* The sender, and the applications. */
bool begun, failed;
bool wasUp[SLOTS];
byte chosen = NONE, certainFrom = NONE;
byte handedOver, delivered;

inline fail() {
    failed = true;
    certainFrom = (sent[0] > sent[1] -> sent[0] : sent[1]);
    assert(handedOver <= certainFrom)
}

inline choose(s) {
    assert(wasUp[s]);
    chosen = s
}

inline towards(s) {
    if
    :: chosen == NONE && triedAt[s] != incarnation[s] && sent[s] == 0 -> /* A try, with any record of that slot. */
        select(found : (triedAt[s] == NONE -> 0 : triedAt[s] + 1) .. incarnation[s]);
        triedAt[s] = found;
        answered[s] = false;
#ifdef DATA_WITH_INIT
        sent[s] = 1;
#endif
#ifdef TRUST_THE_RECORD
        choose(s);
#endif
        found = 0
    :: chosen == NONE && answered[s] -> choose(s)
#ifdef EVERY_ANSWER_WINS
    :: chosen != s && answered[s] -> choose(s)
#endif
#ifdef FAIL_OVER
    :: chosen == 1 - s && answered[s] && sent[s] == 0 -> base[s] = delivered; sent[s] = delivered; choose(s)
#endif
    :: chosen == s && sent[s] < MESSAGES -> sent[s]++
    :: chosen == s && delivered < base[s] + receipts[s] -> delivered++; assert(delivered <= handedOver)
#ifdef ANY_INCARNATION
    :: chosen != NONE && (chosen != s || incarnation[s] != triedAt[s]) ->
#else
    :: chosen == s && incarnation[s] != triedAt[s] ->
#endif
        assert(incarnation[chosen] != triedAt[chosen]); /* "peer_restarted" is true. */
        fail()
    fi
}

active proctype sender() {
    byte found;
    atomic { begun = true; wasUp[0] = !down[0]; wasUp[1] = !down[1] }
end:
    do
    :: atomic { !failed -> if :: towards(0) :: towards(1) :: fail() fi }
    od
}

active [SLOTS] proctype router() {
    byte s = _pid - 1;
end:
    do
    :: atomic { !down[s] && !open[s] && triedAt[s] == incarnation[s] -> open[s] = true; next[s] = 0; answered[s] = true }
    :: atomic { !down[s] && open[s] && base[s] + next[s] < sent[s] ->
        assert(base[s] + next[s] == handedOver && handedOver < certainFrom);
        handedOver++;
        next[s]++ }
    :: atomic { !down[s] && open[s] && receipts[s] < next[s] -> receipts[s]++ }
    :: atomic { down[s] = !down[s]; wasUp[s] = begun } /* Killed, paused or cut off; or back again. */
    :: atomic { down[s] && incarnation[s] + 1 < RUNS -> incarnation[s]++; open[s] = false }
    od
}
