/*
 * The mail store: a read holds every record that was confirmed before it began, however hosts restart, go back to old or
 * empty disks, are started twice or are replaced. Letters, tombstones and changes of readers are all records in one
 * grow-only set, and do not affect each other here, so one record stands for all.
 *
 * There are three seats. A run is one start of one key in one seat. Runs are ordered by when the owner signed that key
 * into the seat, and then by when they started. A view is the highest known run of each seat.
 *
 * Clients remember nothing and may reach any machine, even a replaced one. Their responses may be late or lost, and a
 * machine that takes no step is paused, cut off or dead. So is one that will resume its run from a checkpoint. A new host's key comes from a folder that knows of no earlier
 * change. No host lies, and clocks are right: seats-liar.pml and seats-clocks.pml take those away.
 * The code is org.hollowmere.store.host.Seat and client.Quorum.
 *
 * It asserts four things:
 * - A read lacks the record only after a double fault: one seat's disk was old while another's was old, empty or new.
 *   Such a disk counts until its host has caught up, which a replaced host never does. A machine that restarts after its key
 *   was started on another has an old disk.
 * - Even then a host tells the reader that unbroken_since has moved, unless the group has split: the writer or the reader
 *   has heard from a machine that goes on serving, unaware of its successor or twin. That takes five machines.
 *   So the usual search allows no such exception, and follows double faults among four. -DSPLITS follows all.
 * - When all machines hear each other again, the seats have a confirmed record that any twin still has, even after a split.
 * - From every state with no double fault and at most one empty or new disk, the seats all serve again without a person.
 *
 * Each of these removes one safeguard:
 *   ONE_RECEIPT       one host's receipt confirms a record
 *   ONE_ANSWER        one host's answer is a read
 *   NO_SYNC           a receipt is given before the record is on the disk
 *   TRUST_DISK        a host that finds its disk in order serves at once
 *   RESUME_OLD        a run outlasts its process without a look at its disk, as if it had been paused
 *   LEASED_DONOR      one serving donor is enough where no seat has had two machines, which is all that a lease could show
 *   ONE_DONOR         a host catches up from one other seat
 *   ANY_RECEIPTS      two receipts need not name each other's runs
 *   ANY_ANSWERS       two answers need not name each other's runs
 *   VIEW_IN_MEMORY    a view is not synced
 *   EMPTY_DONOR       a host that has never caught up on its disk is a donor
 *   SERVING_DONOR     only a serving host is a donor, as in Viewstamped Replication
 *   EARLY_VIEW        a receipt names the view from before its commit
 *   OPEN_WRITES       the receipt of a host that is catching up can confirm a record
 *   NO_HANDOVER       a machine that a twin has ousted keeps its records to itself
 *   NO_BREAK          unbroken_since never moves
 */

/*
 * Larger searches are run by hand. -DGOSSIP lets views spread at any time. With -DSPARES=1 that holds, and fails with -DNO_DOUBT.
 * -DTWO_HOSTS begins with the third seat vacant, and replaces nobody until it is filled. -DTWO_HOSTS=2 does not wait for that,
 * and fails: one disk is the only witness.
 * -DANY_VIEW lets a donor's reply count although the two views differ. With three starts that fails only with -DONE_ROUND.
 */
#ifndef STARTS
#define STARTS 3 /* Of any kind, in all. At most 7, or 3 with wrong clocks. */
#endif
#ifndef SPARES
#define SPARES 2 /* Machines beyond the first three: 1 or 2. */
#endif
#ifndef LATE
#define LATE 0 /* Donors' replies that other steps overtake. */
#endif
#define MACHINES (3 + SPARES)
#define NONE 9

#ifdef LIAR
#define HONEST(m) (m != 2)
#else
#define HONEST(m) true
#endif

#define KEY(r) ((r) & 56)
#define VIEW(m, s) view[3 * (m) + (s)]
#define OUSTED(m) (VIEW(m, seat[m]) != own[m])
#define SERVES(m) (caughtUp[m] && !OUSTED(m))
#ifdef TWO_HOSTS
#define EXISTS(m) (m < machines && m != 2)
#define OTHERS(m) ((VIEW(m, 2) == 0 -> 3 : 7) - (1 << seat[m]))
#else
#define EXISTS(m) (m < machines)
#define OTHERS(m) (7 - (1 << seat[m]))
#endif

/* The disks. */
bool has[MACHINES], donor[MACHINES];
byte view[3 * MACHINES];

/* The memories. A host has heard, in its present view and round, from the seats in a mask. Those in
 * another mask served in its first round, and the last round copies nothing new from them. */
byte machines = 3, starts, late;
byte seat[MACHINES], own[MACHINES], heard[MACHINES], served[MACHINES], timesUsed;
bool lastRound[MACHINES], caughtUp[MACHINES], unsure[MACHINES], broken[MACHINES];

/* A donor's reply, on its way to a host that is catching up. */
#define REPLY(m, s) replyView[3 * (m) + (s)]
byte replyFrom[MACHINES] = NONE, replyView[3 * MACHINES];
bool replyHas[MACHINES], replyCounts[MACHINES], replyServes[MACHINES], replyBroken[MACHINES];

/*
 * A host's last break, as the number of starts before it, and a mask of the seats whose runs it doubts: it heard of them only
 * after it had caught up with a break. Only -DGOSSIP tells a host that serves of such a run.
 */
#ifdef GOSSIP
byte breakAt[MACHINES], replyBreakAt[MACHINES], doubted[MACHINES];
#define NAMED(m, s) (doubted[m] & (1 << (s)) -> 255 : VIEW(m, s))
#define WITH_GOSSIP(statement) statement
#else
#define NAMED(m, s) VIEW(m, s)
#define WITH_GOSSIP(statement) skip
#endif

/* A host that has caught up in its present view is whole. One that has not caught up may be the arbiter of such a seat, from 1. */
#ifdef ARBITERS
bool whole[MACHINES];
byte primary[MACHINES];
/* A host whose own disk has served may count one empty disk in a round. It then has what that host would have, had it caught up. */
bool replyEmpty[MACHINES];
byte heardEmpty[MACHINES];
#define MAY_COUNT_EMPTY(m) (donor[m] && !(heardEmpty[m] & heard[m]))
#define ANSWERS(m) (SERVES(m) || primary[m] > 0)
#ifdef ARBITERS_MATCH
#define SHOWN(m, s) NAMED(m, s)
#else
#define SHOWN(m, s) (primary[m] > 0 && (s) != seat[m] && (s) + 1 != primary[m] -> 255 : NAMED(m, s))
#endif
#ifdef ANY_PRIMARY
#define MAY_BE_PRIMARY(m) SERVES(m)
#else
#define MAY_BE_PRIMARY(m) (SERVES(m) && whole[m])
#endif
#define WITH_ARBITERS(statement) statement
#else
#define ANSWERS(m) SERVES(m)
#define SHOWN(m, s) NAMED(m, s)
#define WITH_ARBITERS(statement) skip
#endif
#ifdef NO_DOUBT
#define DOUBTS(m, s, r) false
#else
#define DOUBTS(m, s, r) (caughtUp[m] && (s) != seat[m] && breakAt[m] > 0)
#endif

/* The client: first a writer, and then a reader. It holds the first of two responses. An answer with the record is right. */
bool confirmed;
byte first = NONE, firstView[3], committing = NONE;
bool firstBroken;

/* What no host can know. */
bool offered, doubleFault, split, over;
bool old[MACHINES], blank[MACHINES], passed[MACHINES];
byte seatsTouched;

hidden byte i, j, k, n, a, b, latest[3];

inline forget(m) {
    replyFrom[m] = NONE;
    REPLY(m, 0) = 0; REPLY(m, 1) = 0; REPLY(m, 2) = 0;
    replyHas[m] = false; replyCounts[m] = false; replyServes[m] = false; replyBroken[m] = false;
    WITH_ARBITERS(replyEmpty[m] = false);
    WITH_GOSSIP(replyBreakAt[m] = 0)
}

inline learn(m, s, r) {
    if
    :: r > VIEW(m, s) -> VIEW(m, s) = r; lastRound[m] = false; heard[m] = 0; served[m] = 0; unsure[m] = false;
        WITH_ARBITERS(whole[m] = false; primary[m] = 0);
        WITH_GOSSIP(doubted[m] = doubted[m] & ~(1 << s) | DOUBTS(m, s, r) << s; breakAt[m] = caughtUp[m] * breakAt[m])
    :: else
    fi
}

inline tell(from, to) {
    learn(to, 0, VIEW(from, 0)); learn(to, 1, VIEW(from, 1)); learn(to, 2, VIEW(from, 2))
}

#ifdef WRONG_CLOCKS
/* The next start reads any time that no other has: its nonce sets it apart. It is above the runs that its disk knows. */
byte clock = STARTS;
#ifdef SAME_RUN
#define TIME(m) (own[m] & 7 -> own[m] & 7 : clock)
#else
#define TIME(m) clock
#endif
#else
#define TIME(m) starts
#endif

inline start(m, key) {
    starts++;
    committing = (committing == m -> NONE : committing);
    own[m] = key + TIME(m);
#ifdef WRONG_CLOCKS
    own[m] = (KEY(VIEW(m, seat[m])) == key && own[m] < VIEW(m, seat[m]) -> key + STARTS + starts : own[m]);
    timesUsed = timesUsed | (1 << clock);
    for (i : 1 .. STARTS) { clock = (timesUsed & (1 << i) -> clock : i) }
#endif
#ifdef VIEW_IN_MEMORY
    VIEW(m, 0) = 0; VIEW(m, 1) = 0; VIEW(m, 2) = 0;
#endif
#ifdef NO_SYNC
    has[m] = false;
#endif
    learn(m, seat[m], own[m]);
    lastRound[m] = false; heard[m] = 0; served[m] = 0; unsure[m] = false; broken[m] = false;
    WITH_GOSSIP(breakAt[m] = 0; doubted[m] = 0);
    WITH_ARBITERS(whole[m] = false; primary[m] = 0);
    forget(m);
#ifdef TRUST_DISK
    caughtUp[m] = donor[m];
#else
    caughtUp[m] = false;
#endif
    old[m] = old[m] || passed[m] && donor[m];
    blank[m] = !donor[m];
    for (i : 0 .. machines - 1) {
        passed[i] = i != m && (passed[i] || seat[i] == seat[m] && KEY(own[i]) == KEY(own[m]));
        for (j : 0 .. machines - 1) { doubleFault = doubleFault || seat[i] != seat[j] && old[i] && (old[j] || blank[j]) }
    }
    seatsTouched = (seat[m] == seatsTouched -> seatsTouched + 1 : seatsTouched)
}

#define MAY_ASK(m, d) (EXISTS(m) && EXISTS(d) && HONEST(d) && !caughtUp[m] && !OUSTED(m) && replyFrom[m] == NONE && seat[d] != seat[m] \
    && KEY(own[d]) == KEY(VIEW(m, seat[d])) && !(heard[m] & (1 << seat[d])))

/* The donor takes the view before it lists what it has. */
inline ask(m, d) {
    tell(m, d);
    replyFrom[m] = seat[d];
    REPLY(m, 0) = VIEW(d, 0); REPLY(m, 1) = VIEW(d, 1); REPLY(m, 2) = VIEW(d, 2);
    replyHas[m] = has[d];
    replyServes[m] = SERVES(d);
    replyBroken[m] = broken[d];
    WITH_ARBITERS(replyEmpty[m] = !donor[d] && !OUSTED(d));
    /* The donor has seen that this run has yet to serve. */
    WITH_GOSSIP(doubted[d] = doubted[d] & ~((VIEW(d, seat[m]) == own[m]) << seat[m]));
    WITH_GOSSIP(replyBreakAt[m] = breakAt[d]);
#if defined(EMPTY_DONOR)
    replyCounts[m] = !OUSTED(d)
#elif defined(SERVING_DONOR)
    replyCounts[m] = SERVES(d)
#else
    replyCounts[m] = donor[d] && !OUSTED(d)
#endif
    WITH_GOSSIP(replyCounts[m] = replyCounts[m] && !doubted[d])
}

#ifdef ANY_VIEW
#define AGREES(m) true
#define KEEP_HEARD(m) heard[m] = heard[m] | n
#else
#define AGREES(m) (REPLY(m, 0) == VIEW(m, 0) && REPLY(m, 1) == VIEW(m, 1) && REPLY(m, 2) == VIEW(m, 2))
#define KEEP_HEARD(m) skip
#endif

#ifdef ONE_DONOR
#define ENOUGH(m) (heard[m] != 0)
#elif defined(LEASED_DONOR)
#define ENOUGH(m) (heard[m] == OTHERS(m) || machines == 3 && donor[m] && heard[m] != 0 && !unsure[m])
#else
#define ENOUGH(m) (heard[m] == OTHERS(m))
#endif

inline copy(m) {
    n = heard[m];
    learn(m, 0, REPLY(m, 0)); learn(m, 1, REPLY(m, 1)); learn(m, 2, REPLY(m, 2));
    KEEP_HEARD(m);
    has[m] = has[m] || replyHas[m] && !(served[m] & (1 << replyFrom[m]));
    WITH_ARBITERS(replyCounts[m] = replyCounts[m] || replyEmpty[m] && MAY_COUNT_EMPTY(m));
    if
    :: replyCounts[m] && AGREES(m) ->
        WITH_ARBITERS(heardEmpty[m] = heardEmpty[m] & heard[m] | replyEmpty[m] << replyFrom[m]);
        heard[m] = heard[m] | (1 << replyFrom[m]);
        served[m] = served[m] & ~(1 << replyFrom[m]) | (replyServes[m] && !lastRound[m]) << replyFrom[m];
        unsure[m] = unsure[m] || !replyServes[m] || replyBroken[m];
        WITH_GOSSIP(breakAt[m] = (replyServes[m] -> (replyBreakAt[m] > breakAt[m] -> replyBreakAt[m] : breakAt[m]) : starts))
    :: else
    fi;
    forget(m);
#ifndef ONE_ROUND
    if
    :: ENOUGH(m) && !lastRound[m] -> lastRound[m] = true; heard[m] = 0; unsure[m] = false; WITH_GOSSIP(breakAt[m] = 0)
    :: else
    fi;
#endif
    if
    :: ENOUGH(m) && !OUSTED(m) ->
#ifndef NO_BREAK
        broken[m] = unsure[m] && offered; /* A break from before the record says nothing of it. */
#endif
        caughtUp[m] = true; donor[m] = true; lastRound[m] = false; heard[m] = 0; served[m] = 0; unsure[m] = false;
        WITH_ARBITERS(whole[m] = true; primary[m] = 0; heardEmpty[m] = 0);
        old[m] = false; blank[m] = false
    :: else
    fi
}

#define MATCHES(m) (firstView[first] == SHOWN(m, first) && firstView[seat[m]] == own[m])
#ifdef ANY_RECEIPTS
#define RECEIPTS_MATCH(m) true
#else
#define RECEIPTS_MATCH(m) MATCHES(m)
#endif
#ifdef ANY_ANSWERS
#define ANSWERS_MATCH(m) true
#else
#define ANSWERS_MATCH(m) MATCHES(m)
#endif

/* One of a client's two responses is from a run that another machine has succeeded. */
#define SUPERSEDED(s, r) (machines > 3 && seat[3] == s && (own[3] > r || own[s] > r) \
    || machines > 4 && seat[MACHINES - 1] == s && (own[MACHINES - 1] > r || own[s] > r))
#ifdef SPLITS
#define IS_SPLIT(m) (doubleFault && (SUPERSEDED(first, firstView[first]) || SUPERSEDED(seat[m], own[m])))
#define GOES_ON (!over && !split)
#else
#define IS_SPLIT(m) false
#define GOES_ON (!over && !(doubleFault && machines > 4))
#endif

inline hold(m) {
    first = seat[m];
    firstView[0] = SHOWN(m, 0); firstView[1] = SHOWN(m, 1); firstView[2] = SHOWN(m, 2)
}

inline drop() {
    first = NONE; firstView[0] = 0; firstView[1] = 0; firstView[2] = 0; firstBroken = false
}

#ifdef EARLIER_OF_TWO
#define WARNS_BESIDE_A_LIAR(m) false
#else
#define WARNS_BESIDE_A_LIAR(m) broken[m]
#endif

/* A read has lacked the record. */
inline judge(warned) {
    assert(doubleFault);
    assert(warned || split)
}

/* Faults have ended, and of each seat only the highest run is left. */
inline settle() {
    n = 0;
    for (j : 0 .. 2) {
        latest[j] = j;
        for (i : 3 .. machines - 1) { latest[j] = (seat[i] == j && own[i] > own[latest[j]] -> i : latest[j]) }
        n = n + !donor[latest[j]]
    }
    if
    :: n <= 1 && !doubleFault ->
        for (k : 0 .. 41) {
            a = latest[k % 3];
            b = latest[(k + 1 + k / 3 % 2) % 3];
            if :: replyFrom[a] != NONE -> copy(a) :: else fi;
            if :: EXISTS(a) && EXISTS(b) -> tell(a, b); tell(b, a) :: else fi;
            if :: MAY_ASK(a, b) -> ask(a, b); copy(a) :: else fi
        }
        assert(SERVES(latest[0]) && SERVES(latest[1]) && SERVES(latest[2]))
    :: else
    fi
}

/*
 * All machines hear each other, and every call to a twin's address reaches the one with the higher run.
 * Hosts copy from the other seats, and what an ousted twin has arrives only if it hands that over.
 */
#define HOLDS_KEY(m) (KEY(own[m]) == KEY(own[latest[seat[m]]]))
inline meet() {
    for (j : 0 .. 2) {
        latest[j] = j;
        for (i : 3 .. machines - 1) { latest[j] = (seat[i] == j && own[i] > own[latest[j]] -> i : latest[j]) }
    }
    a = false; b = has[latest[0]] || has[latest[1]] || has[latest[2]];
    for (i : 0 .. machines - 1) {
        a = a || EXISTS(i) && has[i] && HOLDS_KEY(i);
#ifndef NO_HANDOVER
        for (j : 0 .. 2) { if :: EXISTS(i) && j != seat[i] -> tell(latest[seat[i]], latest[j]); tell(latest[j], i) :: else fi }
        b = b || EXISTS(i) && has[i] && OUSTED(i) && KEY(VIEW(i, seat[i])) == KEY(own[i])
#endif
    }
    assert(!a || b)
}

#ifdef TWO_HOSTS
#define MAY_START(s) (starts < STARTS)
#define MAY_ARRIVE(s) (MAY_START(s) && machines < MACHINES && (TWO_HOSTS > 1 || s == 2 || donor[3]))
#else
#define MAY_START(s) (starts < STARTS && s <= seatsTouched) /* The seats are alike, so they fail first in order. */
#ifdef LIAR
#define MAY_ARRIVE(s) false
#else
#define MAY_ARRIVE(s) (MAY_START(s) && machines < MACHINES)
#endif
#endif

inline arrive(s, key, copied) {
    a = machines;
    b = key;
    machines++;
    seat[a] = s;
    donor[a] = copied; old[a] = copied;
    start(a, b)
}

inline asks(m, d) {
    if
    :: d_step { MAY_ASK(m, d) -> ask(m, d); copy(m) }
    :: d_step { MAY_ASK(m, d) && late < LATE -> ask(m, d); late++ }
    fi
}

/* Background copying. The record may come too, but a host that lacks it is the worse case. */
inline gossips(m, d) {
    d_step { EXISTS(m) && EXISTS(d) && seat[d] != seat[m] && KEY(own[d]) == KEY(VIEW(m, seat[d])) -> tell(m, d) }
}

#ifdef ARBITERS
inline offers(m, d) {
    d_step { EXISTS(m) && EXISTS(d) && seat[d] != seat[m] && !caughtUp[m] && donor[m] && !OUSTED(m) && MAY_BE_PRIMARY(d) &&
        VIEW(m, 0) == VIEW(d, 0) && VIEW(m, 1) == VIEW(d, 1) && VIEW(m, 2) == VIEW(d, 2) ->
        primary[m] = seat[d] + 1 }
}
#endif

proctype host(byte m) provided (GOES_ON) {
end:
    do
    :: asks(m, 0)
    :: asks(m, 1)
    :: asks(m, 2)
    :: asks(m, 3)
    :: asks(m, MACHINES - 1)
    :: d_step { replyFrom[m] != NONE -> copy(m) }
#ifdef ARBITERS
    :: offers(m, 0)
    :: offers(m, 1)
    :: offers(m, 2)
    :: offers(m, 3)
    :: offers(m, MACHINES - 1)
#endif
#ifdef GOSSIP
    :: gossips(m, 0)
    :: gossips(m, 1)
    :: gossips(m, 2)
    :: gossips(m, 3)
    :: gossips(m, MACHINES - 1)
#endif

    :: d_step { EXISTS(m) && MAY_START(seat[m]) -> start(m, KEY(own[m])) }
    :: atomic { EXISTS(m) && MAY_START(seat[m]) && donor[m] -> /* An old disk: any part of what it knew is gone. */
        if :: VIEW(m, 0) = 0 :: skip fi;
        if :: VIEW(m, 1) = 0 :: skip fi;
        if :: VIEW(m, 2) = 0 :: skip fi;
        d_step { has[m] = false; old[m] = true; start(m, KEY(own[m])) } }
    :: d_step { EXISTS(m) && MAY_START(seat[m]) -> /* An empty disk. */
        VIEW(m, 0) = 0; VIEW(m, 1) = 0; VIEW(m, 2) = 0;
        has[m] = false; donor[m] = false; old[m] = false;
        start(m, KEY(own[m])) }
    :: d_step { m < 3 && MAY_ARRIVE(m) -> arrive(m, 8 * (starts + 1), false) } /* A new holder. */
#if !defined(WRONG_CLOCKS) && !defined(LIAR)
    :: d_step { EXISTS(m) && MAY_ARRIVE(seat[m]) -> arrive(seat[m], KEY(own[m]), false) } /* A twin, */
    :: d_step { EXISTS(m) && MAY_ARRIVE(seat[m]) -> arrive(seat[m], KEY(own[m]), true) } /* from a backup. */
#endif

    :: d_step { EXISTS(m) && ANSWERS(m) && !confirmed && first == NONE ->
        has[m] = true; offered = true;
#ifdef ONE_RECEIPT
        confirmed = true
#else
        hold(m)
#endif
        }
    :: d_step { EXISTS(m) && ANSWERS(m) && !confirmed && first != NONE && first != seat[m] && RECEIPTS_MATCH(m) ->
        split = IS_SPLIT(m); has[m] = true; confirmed = true; drop() }
    :: d_step { EXISTS(m) && ANSWERS(m) && confirmed && first == NONE && !has[m] ->
#ifdef ONE_ANSWER
        judge(broken[m]);
#endif
        hold(m); firstBroken = broken[m] }
    :: d_step { EXISTS(m) && ANSWERS(m) && confirmed && first != NONE && first != seat[m] && ANSWERS_MATCH(m) && !has[m] ->
        split = IS_SPLIT(m); judge(firstBroken || broken[m]); over = true }

#ifdef RESUME_OLD
    :: d_step { EXISTS(m) && SERVES(m) && has[m] -> has[m] = false }
#endif
#ifdef OPEN_WRITES
    :: d_step { EXISTS(m) && donor[m] && !OUSTED(m) && !confirmed && first != NONE && first != seat[m] && MATCHES(m) ->
        has[m] = true; confirmed = true; drop() }
#endif
#ifdef EARLY_VIEW
    :: d_step { EXISTS(m) && SERVES(m) && !confirmed && committing == NONE && first != NONE && first != seat[m] && MATCHES(m) ->
        committing = m }
    :: d_step { committing == m && !confirmed && SERVES(m) -> has[m] = true; confirmed = true; drop() }
#endif
#ifdef LIAR /* Seat 2 agrees with any view, gives nothing, and says that it has served without a break. */
    :: d_step { m < 2 && !caughtUp[m] && !OUSTED(m) && replyFrom[m] == NONE && !(heard[m] & 4) ->
        replyFrom[m] = 2; REPLY(m, 0) = VIEW(m, 0); REPLY(m, 1) = VIEW(m, 1); REPLY(m, 2) = VIEW(m, 2);
        replyCounts[m] = true; replyServes[m] = true; copy(m) }
    :: d_step { m < 2 && confirmed && SERVES(m) && !has[m] -> judge(WARNS_BESIDE_A_LIAR(m)); over = true }
#ifdef LIARS_RECEIPT
    :: d_step { !confirmed && first != NONE -> confirmed = true; drop() }
#endif
#else
    /* A loss moves the median of three. */
    :: d_step { m == 0 && machines == 3 && confirmed && SERVES(0) && SERVES(1) && SERVES(2) && !has[0] && !has[1] && !has[2] ->
        assert(broken[0] + broken[1] + broken[2] >= 2) }
#endif
    od
}

init {
    byte m;
    atomic {
        for (m : 0 .. 2) { seat[m] = m; caughtUp[m] = true; donor[m] = true }
        for (m : 0 .. MACHINES - 1) { if :: HONEST(m) -> run host(m) :: else fi }
    }
end:
    do
#if defined(WRONG_CLOCKS)
    :: d_step { !over && clock > 1 && !(timesUsed & (1 << (clock - 1))) -> clock-- }
    :: d_step { !over && clock > 2 && !(timesUsed & (1 << (clock - 2))) -> clock = clock - 2 }
#elif defined(LIAR)
    :: false
#else
    :: d_step { !over && !offered -> settle(); over = true }
    :: d_step { !over && confirmed && machines > 3 && first == NONE && !(has[0] && has[1] && has[2]) -> meet(); over = true }
#endif
    od
}
