/*
 * A hosted mailbox's parcel, whose writer may be killed at any moment, and later runs that read: three in turn, or two at once.
 * The code is mail.box.LogRecovery. Each call reaches any two hosts, one at a time, and hosts copy from each other whenever they like.
 * A run that is killed simply stops. Disks that go back are seats.pml's business.
 *
 * It asserts that a parcel which had its receipt is never void or found absent, however the runs overlap. And unless two
 * runs have overlapped, no parcel is shown after a reader has found it absent when it was due.
 *
 * Each of these removes one safeguard:
 *   NO_CLOSING        a run does not record what it has found absent
 *   ONE_COPY          it does so at one host only
 *   NOT_DUE           a closing also excludes what was not due when the listing began
 *   LATE_RECEIPT      the writer gives a receipt after the deadline
 */
#define IN(set, host) ((set) & (1 << (host)))
#define NEWEST(a, b) (closing[a] > closing[b] -> closing[a] : closing[b])

bool due, receipt, absent, overlapped;
byte has, isVoid, clock, running;
/* Twice its time, and one more if it excludes the parcel. */
byte closing[3];

inline pick() {
    if :: a = 0; b = 1 :: a = 1; b = 2 :: a = 2; b = 0 fi
}

inline mayBeKilled() {
    if :: skip :: goto ended fi
}

inline raise(host, record) {
    closing[host] = (closing[host] > record -> closing[host] : record)
}

active proctype writer() {
    byte a = 0, b = 1; /* The hosts are alike. */
end1: atomic { !due -> has = has | (1 << a) };
    /* A host that has copied the parcel signs for it at any time. */
end2: atomic { !due || IN(has, b) -> has = has | (1 << b) };
#ifdef LATE_RECEIPT
    receipt = true;
#else
    receipt = !due;
#endif
    assert(!receipt || !isVoid && !absent)
}

active proctype world() {
    byte a, b;
end:
    do
    :: due = true
    :: atomic { pick(); has = has | (IN(has, a) -> 1 << b : 0); a = 0; b = 0 }
    :: atomic { pick(); raise(b, closing[a]); a = 0; b = 0 }
    od
}

proctype reader(byte runs) {
    byte a, b, time, known;
    bool wasDue, found;
again:
    atomic { overlapped = overlapped || running; running++; clock++; time = clock; wasDue = due };
    atomic { pick(); known = NEWEST(a, b) % 2; a = 0; b = 0 };
    atomic { pick(); found = (IN(has, a) || IN(has, b)) && !IN(isVoid, a) && !IN(isVoid, b); a = 0; b = 0 };
    if
    :: atomic { found && known % 2 -> pick(); found = false; isVoid = isVoid | (1 << a); assert(!receipt) };
        mayBeKilled();
        atomic { isVoid = isVoid | (1 << b); a = 0; b = 0 }
    :: atomic { found && known % 2 == 0 -> pick(); has = has | (1 << a) | (1 << b); assert(!absent || overlapped); a = 0; b = 0 }
    :: !found
    fi;
    mayBeKilled();
#ifdef NOT_DUE
    known = 2 * time + !found;
#else
    known = 2 * time + (!found && wasDue);
#endif
#ifndef NO_CLOSING
    atomic { pick(); raise(a, known) };
    mayBeKilled();
#ifndef ONE_COPY
    atomic { raise(b, known); a = 0; b = 0; known = 0 };
#endif
#endif
    atomic { absent = absent || !found && wasDue; assert(!absent || !receipt) };
ended:
    atomic { running--; runs--; a = 0; b = 0; time = 0; known = 0; wasDue = false; found = false };
    if :: runs > 0 -> goto again :: else fi
}

init {
    if
    :: run reader(3)
    :: atomic { run reader(1); run reader(1) }
    fi
}
