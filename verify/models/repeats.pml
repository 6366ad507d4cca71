/*
 * Two stored copies of one keyed message, each with later messages on its stream, and three readers at any routers.
 * The code is daemon.mail.box.Originals and Removal. The hosts are one register here, which is seats.pml's business.
 * A run's knowledge of pins may be old, and it may be killed at any step. Copy 0 may have had no receipt, and be taken back.
 *
 * It asserts that the copy which had its receipt stays until a reader has acknowledged a copy that it was shown.
 *
 * Each of these removes one safeguard:
 *   ERASE_REPEATS     a hidden copy is erased once the other is pinned
 *   PASS_OVER         an ack names a hidden copy before its own message
 *   NO_PIN            a run hides a copy without pinning the other
 *   STALE_PINS        an ack from another connection is judged by the pins that were fetched before
 */
bool stored[2] = true, pinned[2], hasKey, meant;

active proctype writer() {
    if :: stored[0] = false :: skip fi
}

active [3] proctype reader() {
    bit shown, passed;
    bool hasRival, isNamed;
    if :: shown = 0 :: shown = 1 fi;
    if :: passed = 0 :: passed = 1 fi;
    hasRival = pinned[1 - passed];
end1: stored[shown];
#ifndef NO_PIN
    pinned[shown] = true;
#endif
#ifdef ERASE_REPEATS
    stored[1 - shown] = false;
#endif
    /* It acknowledges a message behind one of the copies, here or at another run. */
    meant = meant || passed == shown;
#ifndef STALE_PINS
    hasRival = pinned[1 - passed];
#endif
    if :: isNamed = passed == shown :: isNamed = !hasRival fi;
#ifdef PASS_OVER
    isNamed = true;
#endif
    hasKey = hasKey || isNamed
}

active [2] proctype eraser() {
end: atomic { hasKey -> stored[_pid % 2] = false }
}

active proctype judge() {
    assert(stored[1] || meant)
}
