# On full cores a new stream can take 7 s to go round a failed slot

    Findings: K34
    Status: open
    Test: verify/harness/run slots lines

R75 allows 5 s, and broke at d0ffd619, with seed 82001. Of 3,486 streams that were opened during faults, 12 took 5.1 to 6.9 s. All were delivered.

They were opened in the two seconds after one slot began to hear but not be heard. The cores were full, and the hypervisor was taking about two fifths of their time. The median of those ten seconds was 2.7 s, and 0.6 s earlier in the run.
So the lack of CPU is the likely cause, but no run has shown that it is the only one.

At 635b8825, with seed 83001 and half as much stolen time or less, the slowest of 6,827 took 2.1 s.

At 40fb8edf, with seed 91017 and four cores to itself, the slowest of 4,888 took 1.8 s. It has still not been run starved on purpose.
