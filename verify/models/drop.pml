/*
 * One stream's two letters to a drop, sent without waiting, and an owner whose runs follow each other with nothing but the keys.
 * The code is mail.facts.Planner, mail.hosts.HostedLetters and mail.send.DropStream. Here an ack and its erasure are one record.
 * A scan or an ack reaches hosts one at a time, hosts
 * copy from each other whenever they like, and a push may be arbitrarily late. It takes one host's push, where the code waits for two.
 * Host 0 may be a liar, which says anything, but cannot
 * make a letter or an erasure. Disks that go back are seats.pml's business. Expiry, keys and acks of a part of a letter are left out.
 *
 * It asserts that a run shows a letter once, and only after its predecessor or an ack of that; that a letter which was called stored
 * is never discarded; and that none is shown after its ack was answered. With a liar, that holds once both other hosts have the ack.
 *
 * Each of these removes one safeguard:
 *   NO_CHAIN         a letter does not name its predecessor
 *   ONE_LISTING      a letter that only one host lists is shown without asking again
 *   STALE_PUSH       a pushed letter is shown although it was sent before this run began
 *   FORGET_ACKS      a run forgets what it has acknowledged
 *   UNPROVEN         one host's word makes a letter acknowledged
 *   NO_WRITE_BACK    an erasure that one host has shown is not given to a second
 *   EARLY_ANSWER     an ack is answered when one host has it
 *   EARLY_RECEIPT    a letter is called stored before its predecessor
 *   EARLY_DISCARD    a letter is discarded while its predecessor may still be admitted
 *   TWO_DENIALS      it is discarded when two hosts lack its predecessor
 */
#define NONE 0
#define HELD 1
#define DISCARDED 2
#define ACKED 3
#define AT(host, letter) disk[2 * (host) + (letter)]
#define IN(set, letter) ((set) & (1 << (letter)))
#define PUT(host, letter, version) AT(host, letter) = (AT(host, letter) < version -> version : AT(host, letter))
#define IS_SAFE(letter) (IN(answered, letter) && (!lying || (AT(1, letter) == ACKED && AT(2, letter) == ACKED)))

bool lying, settled, discarded;
byte disk[6];
/* Sets of letters. */
byte sent, confirmed, stored, erased, asked, answered;

inline pick() {
    if :: a = 0; b = 1 :: a = 1; b = 2 :: a = 2; b = 0 fi
}

inline says(host, letter, into) {
    if
    :: into = AT(host, letter)
    :: atomic { lying && host == 0 -> if :: into = NONE :: IN(sent, letter) -> into = HELD :: into = ACKED fi }
    fi
}

active proctype sender() {
    byte a, b, l;
    if :: lying = true :: skip fi;
end:do
    :: atomic {
           if :: l = 0 :: IN(sent, 0) -> l = 1 fi; sent = sent | 1 << l; pick();
           if
           :: skip
           :: PUT(a, l, HELD)
           :: PUT(a, l, HELD);
              if :: PUT(b, l, HELD) :: lying && b == 0 fi;
              confirmed = confirmed | 1 << l;
#ifdef EARLY_RECEIPT
              stored = confirmed
#else
              stored = (IN(confirmed, 0) -> confirmed : 0)
#endif
           fi;
           a = 0; b = 0; l = 0
       }
    :: settled = true; break
    od
}

active proctype hosts() {
    byte a, b, l;
end:do
    :: atomic { pick(); if :: l = 0 :: l = 1 fi; if :: PUT(a, l, AT(b, l)) :: PUT(b, l, AT(a, l)) fi; a = 0; b = 0; l = 0 }
    :: assert(!(discarded && IN(stored, 1)))
    od
}

/* Leaves HELD, ACKED, NONE, or DISCARDED if it cannot tell, in x. */
inline fate(letter) { atomic {
    pick(); says(a, letter, x); says(b, letter, y);
    if
    :: x == ACKED && y == ACKED
#ifdef UNPROVEN
    :: (x == ACKED) != (y == ACKED) ->
#else
    :: (x == ACKED) != (y == ACKED) && IN(erased, letter) ->
#endif
#ifndef NO_WRITE_BACK
       PUT(a, letter, ACKED); PUT(b, letter, ACKED);
#endif
       x = ACKED
    :: else -> x = (x > HELD || y > HELD -> DISCARDED : x | y)
    fi;
    a = 0; b = 0; y = 0
} }

inline take() {
    atomic {
        assert(!wasSafe);
        assert(l == 0 || IN(met | asked, 0));
        met = met | 1 << l
    }
}

active proctype owner() {
    byte a, b, x, y, l, met, old;
    bool wasSafe;
next:
    atomic { a = 0; b = 0; x = 0; y = 0; if :: l = 0 :: l = 1 fi; wasSafe = IS_SAFE(l) }
    if
    :: atomic { met = 0; old = sent }

    /* A push. */
#ifdef STALE_PUSH
    :: IN(sent, l) && !IN(met, l) && (l == 0 || IN(met, 0)) -> take()
#else
    :: IN(sent & ~old, l) && !IN(met, l) && (l == 0 || IN(met, 0)) -> take()
#endif

    /* A scan. */
    :: !IN(met, l) ->
       atomic { pick(); says(a, l, x) }
       atomic { says(b, l, y); a = 0; b = 0 }
       if :: x != HELD && y != HELD -> goto next :: else fi;
#ifndef ONE_LISTING
       if :: x != y -> fate(l) :: else fi;
       if :: x != HELD -> goto next :: else fi;
#endif
#ifndef NO_CHAIN
       if
       :: l == 1 && !IN(met, 0) -> fate(0); if :: x != ACKED -> goto next :: else fi
       :: else
       fi;
#endif
       take()

    /* A letter whose predecessor was never stored. */
#ifdef EARLY_DISCARD
    :: l == 1 && IN(sent, 1) && !met ->
#else
    :: l == 1 && IN(sent, 1) && !met && settled ->
#endif
       says(0, 0, x); says(1, 0, y);
#ifndef TWO_DENIALS
       x = x | AT(2, 0);
#endif
       if :: atomic { !(x | y) -> discarded = true; PUT(1, 1, DISCARDED) } :: x | y fi

    /* An ack of the oldest letter that this run has shown and not erased. The run may be killed half way. */
    :: IN(met, l) && (l == 0 || !IN(met, 0) || IN(answered, 0)) ->
       atomic { asked = asked | (2 << l) - 1; erased = erased | 1 << l; pick(); PUT(a, l, ACKED) }
       if :: atomic { met = 0; old = sent; goto next } :: skip fi;
       atomic {
#ifndef EARLY_ANSWER
           PUT(b, l, ACKED);
#endif
#ifdef FORGET_ACKS
           met = met & ~(1 << l);
#endif
           answered = answered | (2 << l) - 1
       }
    fi;
    goto next
}
