# Half of a split group forgot in a restart that it had served

    Status: fixed
    Test: StoreSearchTest.alsoIfTheOlderHalfHasRestartedAndServedNobodySince; SeatTest.aRestartedHostWhoseOwnLastRunStillHasTheSeatBidsNoFarewell
    Found by: a model reading 75ea9951

**How it showed.** In simulation, on three seeds of three. The older half of [a split group](split-group-gives-no-warning.md) confirmed records, and its routers restarted. When the halves met, no read told of a break since those records.

**Cause.** A machine signs its farewell from the time at which it last served a client, and only its process knew that.

**Cure.** The checkpoint has that time and view, 10 s ahead, and keeps them when its run ends. A machine also no longer takes its own last run for a successor. A reboot still forgets the time, and the records come together all the same.

**What it costs.** One write to memory in each 10 s with clients.
