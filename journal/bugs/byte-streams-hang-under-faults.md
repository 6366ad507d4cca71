# Byte streams hung under heavy load and faults

    Findings: new
    Status: open
    Test: none in the tree; the review's `load-faults.py all 2 240 4000` showed it once
    Found by: a model running that load, at about e03e2dc4

Relays of 4 Mbit/s were killed, paused and cut off under heavy load by the socket, SOCKS and SAM, on three busy cores. 42 readers of byte streams got neither their data nor a reset for over two minutes, which breaks R52. In those that were looked at, the writer had written everything and shut its side, and the reader had read nothing.

**Cause.** Not traced. The same command first showed [a dead visitor that a busy site missed](busy-site-misses-a-dead-visitor.md), whose own test passes. Byte streams have just lost their own windows to [the one admission](../decisions/one-admission.md), so look first for a frame that waits to be accepted without a limit. It is not known whether the code before that change does the same.
