# A newsroom host that had been paused kept old warnings, and stopped its upkeep

    Status: fixed
    Test: NewsroomSearchTest.aHostThatWasSuspendedDuringItsUpkeepGoesOnWithIt
    Found by: `lab newsroom --absences`, seed 23

**How it showed.** Twelve minutes after all faults had ended, a host still said that no other serves, though tips were confirmed.

**Cause.** The task that renews a host's warnings, counts its unfetched mail and erases what has expired rests ten times as long as its last turn took. A turn during which the machine was suspended for 42 days earned 420 days.
A pause, or a disk that stalls, does the same on a smaller scale. The notice of unfetched mail rests on that task too.

**Cure.** It rests for a minute at most.

**What it costs.** A host whose count takes over six seconds spends more than a tenth of its time on it, while its mail keeps changing.
