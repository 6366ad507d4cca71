/*
 * As closing.pml, but host 0 signs for what it does not keep, and shows what it likes.
 * The code is mail.box.Intake, SignedList and LogRecovery.
 *
 * It asserts that a parcel which had its receipt is never made void.
 *
 * Each of these removes one safeguard:
 *   ONE_WRITE         two hosts' signatures give a receipt, without a signed list
 *   TWO_ANSWERS       a parcel is made void on two hosts' word that they have no such list
 */
bool has[3], listed[3], due, receipt, excluded, isVoid;

inline pick() {
    if :: a = 0; b = 1 :: a = 1; b = 2 :: a = 2; b = 0 fi
}

active proctype writer() {
    byte a, b;
    atomic { pick(); has[a] = true };
    has[b] = true;
    if
    :: has[3 - a - b] = true
    :: atomic { pick(); listed[a] = true }; listed[b] = true
#ifdef ONE_WRITE
    :: skip
#endif
    fi;
    receipt = !due;
    assert(!receipt || !isVoid)
}

active proctype world() {
end:
    do
    :: due = true
    :: has[0] = !has[0]
    :: listed[0] = false
    od
}

active [2] proctype reader() {
    byte a, b;
end1: due;
    atomic { pick(); excluded = excluded || !has[a] && !has[b] };
end2: excluded;
#ifdef TWO_ANSWERS
    atomic { pick(); isVoid = isVoid || !listed[a] && !listed[b] };
#else
    isVoid = isVoid || !listed[0] && !listed[1] && !listed[2];
#endif
    assert(!receipt || !isVoid)
}
