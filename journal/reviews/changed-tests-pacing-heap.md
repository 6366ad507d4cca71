# The heap of the pacing tests

`PacingTest` queues 45,000 frames at once, which just fitted a heap of 4 GiB: 3 GiB above the shipped one. When the shipped heap grew by 96 MiB for transfers, the frames' share of 4 GiB fell by 3%, and nothing was delivered.
The fixture now asks for 3 GiB above the shipped heap, so frames have exactly the memory that they had. No assertion, rate or seed changed.
