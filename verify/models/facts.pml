/*
 * One keyed message with two copies, each first on its own stream and followed by other mail. Copy 0 may expire.
 * RUNS connections, of which two can overlap. Acks are carried to any router. A sweeper. Any task can die at any step.
 * The code is mail.facts.Planner, Acks and Sweeper. mail/search has the rest of the rules, in random stories.
 *
 * The three hosts are what docs/protocol/store.md guarantees, with one of them down, old, empty or (-DLIAR) lying:
 *   a write that has begun may be in any read, or not;
 *   a confirmed one is in every read of three hosts, and without a liar in every read of two.
 *
 * Always: the message is settled, or hidden from a reader of all three, only if an ack meant it.
 * Without a liar: it has one name, and no later connection is shown it after that ack's reply, unless it has expired
 * unacknowledged, and a reader has found that before the ack came.
 *
 * Each of these removes one safeguard:
 *   NO_SKIP            a reader goes past a repeat without recording that
 *   NO_GAP_SKIP        nor past an expired letter
 *   NO_BALLOT_CHECK    a pick counts although there is a higher ballot
 *   NO_ADOPT           a reader ignores earlier picks
 *   SKIP_FIRST         the skip is written before the pick is chosen
 *   SKIP_REJOINS       a skipped copy may be shown in its stream
 *   SKIP_WHEN_DONE     a copy is skipped although its key is done
 *   STALE_ABSENCE      a reader acts on an expiry that came after it read the acks
 *   HIDE_ON_OLD_SKIPS  a reader lists the skips before the acks
 *   SKIPS_BEFORE_ACKS  so does the sweeper
 *   ERASE_ON_TWO       two hosts' word settles a passing ack, beside a liar
 *   OWN_ACK_IS_SURE    so does the word of a connection that has shown the message
 */
#if defined(ERASE_ON_TWO) || defined(OWN_ACK_IS_SURE) || defined(SKIPS_BEFORE_ACKS)
#define LIAR
#endif
#ifdef LIAR
#define OF_TWO false
#define RUNS 2 /* Three did not end in six minutes. */
#else
#define OF_TWO true
#define RUNS 3
#endif

/* Facts about copy c. PASSED is an ack of the message behind it. */
#define SKIPPED(c) (1 << (c))
#define PASSED(c)  (4 << (c))
#define DONE       16
#define NAMED(f)   (((f) & DONE) || (((f) >> 2) & ~(f) & 3))
#define ALONE      2 /* A pick is 4 * ballot + a copy, or this. */

byte begun, confirmed;
byte ballot, picks[RUNS + 1], pick; /* The highest confirmed ballot, each ballot's pick, and the highest confirmed one. */
bool expired;

/* What applications know. */
byte runs, open;
byte behindShown, behindHidden; /* Streams whose second message a reader had, with and without the first. */
byte name;                      /* 1 + the pick that was last shown. */
bool meant, answered, replaced;

inline look(fact, isWhole) {
    if
    :: begun & (fact) -> known = known | (fact)
    :: !(isWhole && (confirmed & (fact)))
    fi
}
inline readSkips(isWhole) { atomic { look(1, isWhole); look(2, isWhole) } }
inline readAcks(isWhole)  { atomic { look(4, isWhole); look(8, isWhole); look(16, isWhole) } }
inline write(fact) {
    begun = begun | (fact);
    confirmed = confirmed | (fact)
}

/* A task that dies is one that takes no further step, but a dead connection makes way for the next. */
proctype Reader(byte mine; bool isAfterAck) {
    byte known, choice, other;
    bool isGone;
    {
#ifdef LIAR /* It can make the election come out any way. */
        atomic { isGone = expired; if :: choice = 0 :: choice = 1 :: choice = ALONE fi }
#else
        atomic { ballot = (mine > ballot -> mine : ballot); isGone = expired }
        atomic {
            choice = pick;
            for (other : 1 .. RUNS) {
                if
                :: picks[other] > choice -> choice = picks[other]
                :: true
                fi
            }
            other = 0;
#ifdef NO_ADOPT
            choice = 0;
#endif
            if
            :: choice -> choice = choice % 4
            :: choice == 0 -> if :: choice = 0 :: choice = 1 fi /* Whichever it meets first. */
            fi;
#ifdef HIDE_ON_OLD_SKIPS
            readSkips(OF_TWO)
#endif
        }
#endif
        atomic {
            readAcks(OF_TWO);
            replaced = replaced || (OF_TWO && isGone && !(known & PASSED(0)))
        }
        atomic {
#ifndef HIDE_ON_OLD_SKIPS
            readSkips(OF_TWO);
#endif
#ifdef STALE_ABSENCE
            isGone = expired;
#endif
            if
            :: choice == 0 && isGone ->
#ifdef SKIP_REJOINS
                choice = 1
#else
                choice = ALONE
#endif
            :: else
            fi;
#ifndef SKIP_REJOINS
            choice = (choice != ALONE && (known & (SKIPPED(choice) | PASSED(choice))) -> ALONE : choice);
#endif
            if
            :: choice == ALONE -> other = 1
            :: choice != ALONE -> other = 1 - choice
            fi
        }
        if
        :: atomic { NAMED(known); if :: other = 0 :: other = 1 fi }
        :: !NAMED(known) ->
#ifdef SKIP_FIRST
            write(SKIPPED(other));
#endif
#ifndef LIAR
            picks[mine] = 4 * mine + choice;
            pick = (picks[mine] > pick -> picks[mine] : pick);
#ifndef NO_BALLOT_CHECK
            ballot <= mine;
#endif
#endif
            atomic {
#ifndef LIAR
                assert(!isAfterAck);
                assert(name == 0 || name == 1 + choice || (expired && name + choice == 1 + ALONE)); /* Copy 0, and alone. */
#endif
                name = (OF_TWO -> 1 + choice : 1);
                behindShown = behindShown | (choice == ALONE -> 0 : 1 << choice);
                if
                :: choice == ALONE -> other = 0
                :: true
                fi
            }
        fi;
        /* It goes past the other copy, or past the gap that it has left. */
        atomic { !(known & PASSED(other)); known = known & DONE; choice = 0 }
        if
#ifdef NO_SKIP
        :: !isGone
#endif
#ifdef NO_GAP_SKIP
        :: isGone && other == 0
#endif
#ifdef SKIP_WHEN_DONE
        :: write(SKIPPED(other))
#else
        :: known && !(isGone && other == 0)
        :: atomic { !known || (isGone && other == 0); begun = begun | SKIPPED(other) }
           confirmed = confirmed | SKIPPED(other)
#endif
        fi;
        behindHidden = behindHidden | (1 << other)
    } unless { runs > mine + 1 || (runs > mine && open == 1) }
}

/* An ack is only written, so its connection and its router do not matter. */
active proctype Application() {
    byte ack, count;
    bool means;
    do
    :: atomic {
            count < 2;
            if
            :: name -> ack = DONE; means = 1
            :: behindShown & 1 -> ack = PASSED(0); means = 1
            :: behindShown & 2 -> ack = PASSED(1); means = 1
            :: behindHidden & 1 -> ack = PASSED(0)
            :: behindHidden & 2 -> ack = PASSED(1)
            fi;
#ifdef OWN_ACK_IS_SURE
            ack = ((ack >> 2) & behindShown & 3 -> DONE : ack);
#endif
            meant = meant || means;
            count++;
            begun = begun | ack
        }
        atomic {
            if
            :: confirmed = confirmed | ack; answered = answered || (OF_TWO && means && (ack == DONE || !replaced))
            :: true /* No reply. */
            fi;
            ack = 0; means = 0
        }
    od
}

/* It only reads, and a liar can do all that an honest host can, so it is left out without one. */
#ifdef LIAR
active proctype Sweeper() {
    byte known;
#ifdef SKIPS_BEFORE_ACKS
    readSkips(true);
    readAcks(OF_TWO);
#else
    readAcks(OF_TWO);
#ifdef ERASE_ON_TWO
    readSkips(OF_TWO);
#else
    readSkips(true);
#endif
#endif
    atomic { assert(meant || !NAMED(known)); known = 0 }
}
#endif

active proctype World() {
    do
    :: atomic { runs < RUNS -> runs++; if :: open = 1 :: open = 2 fi; run Reader(runs, answered) }
    :: atomic { !expired -> expired = true }
    :: assert(meant || !NAMED((begun & ~3) | (confirmed & 3)))
    od
}
