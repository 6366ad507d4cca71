/*
 * Two stored copies of one keyed message, each with later messages on its stream, and three runs that each meet either first.
 * The code is mail.box.Election and Removal. Each call reaches two hosts, one at a time. A run that is killed simply stops.
 * The detached copies only grow, so the hosts are one register for them, which is seats.pml's business.
 *
 * It asserts that an ack of a later message, at any run, names a copy exactly if its reader was shown that copy.
 *
 * Each of these removes one safeguard:
 *   NO_PIN            a run shows a copy before it has pinned it
 *   OUTBID            it shows it although a host has a higher ballot
 *   ANY_LISTER        it reads the pins from a host that does not have its ballot
 *   TRUST_PIN         it shows a copy that another has pinned, without pinning it again
 *   NO_DETACH         it goes past the other copy without detaching it
 */
#define HIGHER(x, y) ((x) > (y) -> (x) : (y))

byte ballot[3];
/* Twice the ballot of a host's highest pin, and one more if that names copy 1. */
byte pin[3];
bool detached[2];

inline pick() {
    if :: a = 0; b = 1 :: a = 1; b = 2 :: a = 2; b = 0 fi
}

inline write(host) {
    pin[host] = HIGHER(pin[host], 2 * (_pid + 1) + shown);
    outbid = outbid || ballot[host] > _pid + 1;
    ballot[host] = HIGHER(ballot[host], _pid + 1)
}

active [3] proctype reader() {
    byte a, b, best;
    bit shown;
    bool outbid;
    atomic { pick(); ballot[a] = HIGHER(ballot[a], _pid + 1) };
    ballot[b] = HIGHER(ballot[b], _pid + 1);
#ifdef ANY_LISTER
    atomic { pick() };
#endif
    best = pin[a];
    atomic {
        best = HIGHER(best, pin[b]);
        if :: best > 0 -> shown = best % 2 :: best == 0 -> shown = 0 :: best == 0 -> shown = 1 fi;
#ifdef TRUST_PIN
        if :: best > 0 -> goto chosen :: else fi;
#endif
        best = 0; a = 0; b = 0
    };
#ifndef NO_PIN
    atomic { pick(); write(a); a = 0 };
    atomic { write(b); b = 0 };
#endif
#ifndef OUTBID
end: !outbid;
#endif
chosen:
#ifndef NO_DETACH
    detached[1 - shown] = true;
#endif
    assert(!detached[shown] && detached[1 - shown])
}
