# Cancelling a key of bac96f4a made its seat look vacant

    Findings: new
    Status: fixed
    Test: AdministrationTest.cancellingNeverMakesAHeldSeatLookVacant
    Found by: a model trying to break the ranked seatings, at a055e468

Such a file has only the new seating. After `--cancel`, `show` advised `add-host`, whose key ousted the healthy holder without copying from it.

`--cancel` now refuses until a `publish` has learnt who holds the seat.
