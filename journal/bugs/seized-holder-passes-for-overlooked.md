# Hosts could copy from a seized holder after a second replacement

    Findings: new
    Status: fixed
    Test: SeatTest.aSeizedHolderIsNotTakenForOverlooked
    Found by: a model reading operators' tools, at ca6302b1

**How it showed.** An old copy of the folder ran `replace --seized`, and then `replace`, before any host had heard of the first. The hosts took the seized holder for one that the folder had overlooked, and copied from it.

**Cause.** Only the first seating said "seized", by naming no former, and a view keeps only the highest.

**Fix.** The second names its own host among its formers, and such a seating overlooks nobody. No version copies from a former that has a seat, so the format is unchanged.
Naming no former at all would have left the first successor undrained, though it may have served for months.

**What it costs.** One of the four places for formers.
