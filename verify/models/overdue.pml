/*
 * The one exception to seats.pml's grow-only set. A record may be kept past its date, when its tombstone has expired. So a
 * host that catches up erases such a record if it is gone from all the others. The code is store.host.Seat and Copier.
 *
 * The date has passed. The record is on every disk, or it was deleted, and is only in backups. Hosts restart at any time, and
 * disks go back to backups or are emptied, though only one until its host serves again. Runs and views are seats.pml's
 * business: here a start makes the others begin their round again. With -DSEATS=2 a deleted record can come back if the other
 * host restarts too, since nothing shows which of two disks is the old one. It is then kept.
 *
 * For a year a deletion leaves a trace, which is an ordinary record, and so is on a disk that has copied from the others.
 * Within that year any number of disks may be from before a kept record.
 *
 * It asserts that no serving host has a deleted record, that no host erases a kept one, and that any two serving hosts
 * have it between them, unless two disks have lacked it.
 *
 * Each of these removes one safeguard:
 *   KEEP_ALL          a host erases nothing before it serves
 *   COPY_ALL          a host copies the record from one that has yet to serve
 *   ONLY_SERVING      only a serving host knows what is gone
 *   NO_TRACE          a record is erased although its deletion would have left a trace, and there is none
 *   ONE_VOTE          it is enough that the record is gone from one other host
 */
#ifndef SEATS
#define SEATS 3
#endif
#define NONE 9
#define OTHERS(m) ((1 << SEATS) - 1 - (1 << m))

#ifdef ONLY_SERVING
#define KNOWS(m) serving[m]
#else
#define KNOWS(m) (serving[m] || used[m] && SEATS == 3)
#endif
#ifdef COPY_ALL
#define TAKES(m, d) true
#else
#define TAKES(m, d) (serving[d] || !KNOWS(m))
#endif
#if defined(KEEP_ALL)
#define ERASES(m) false
#elif defined(ONE_VOTE)
#define ERASES(m) (gone[m] != 0)
#else
#define ERASES(m) (gone[m] == OTHERS(m))
#endif

#ifdef NO_TRACE
#define NEVER_DELETED false
#else
#define NEVER_DELETED (withinYear && !deleted)
#endif

bool deleted, withinYear, doubleFault, undecidable, has[3], used[3], serving[3];
byte heard[3], gone[3], faulty = NONE;
hidden byte i;

inline start(m) {
    serving[m] = false;
    for (i : 0 .. 2) { heard[i] = 0; gone[i] = 0 }
    undecidable = undecidable || SEATS == 2 && deleted && faulty != NONE && !serving[0] && !serving[1]
}

inline asks(m, d) {
    d_step {
        d < SEATS && d != m ->
        has[m] = has[m] || has[d] && TAKES(m, d);
        if
        :: !serving[m] && used[d] && !(heard[m] & (1 << d)) ->
            heard[m] = heard[m] | (1 << d);
            gone[m] = gone[m] | (has[m] && !has[d] && KNOWS(d) -> 1 << d : 0)
        :: else
        fi
    }
}

proctype host(byte m) {
end:
    do
    :: asks(m, 0)
    :: asks(m, 1)
    :: asks(m, 2)
    :: d_step { !serving[m] && heard[m] == OTHERS(m) ->
        assert(deleted || !has[m] || !ERASES(m) || NEVER_DELETED);
        has[m] = has[m] && (!ERASES(m) || NEVER_DELETED);
        used[m] = true; serving[m] = true;
        faulty = (faulty == m -> NONE : faulty);
        assert(deleted && (!has[m] || undecidable) || !deleted && (doubleFault || (SEATS == 2 -> has[m] : has[0] + has[1] + has[2] >= 2))) }
    :: d_step { start(m) }
    :: d_step { withinYear && !deleted -> doubleFault = true; has[m] = false; start(m) }
    /* A serving host that has left the record gets it once its donor serves. Until then its disk is still the faulty one. */
    :: d_step { faulty == NONE && (deleted || has[0] + has[1] + has[2] == SEATS) -> faulty = m; has[m] = deleted; start(m) }
    :: d_step { faulty == NONE -> faulty = m; has[m] = false; used[m] = false; start(m) }
    od
}

init {
    byte m;
    if :: deleted = true :: skip fi;
    if :: withinYear = true :: skip fi;
    atomic {
        for (m : 0 .. SEATS - 1) { has[m] = !deleted; used[m] = true; serving[m] = true }
        for (m : 0 .. SEATS - 1) { run host(m) }
    }
}
