# A new keeper still had an address in its socket's batch

    Status: fixed
    Test: UdpSocketTest.aBatchKeepsNoAddress
    Found by: a model testing the move of records to keepers, before its release

On real processes, a guard became a keeper. Its live heap had an unlisted server's IP address 75 s later, beside that server's record, against promise 2.

**The cause.** The arrays for `sendmmsg` and `recvmmsg` kept each slot's last address, and the later slots are used only in bursts. The search of a simulated router could not find it, since that has no socket.

**The cure.** A slot's address is overwritten once its packet has been sent or taken, on the heap and in native memory. It costs six stores a packet.
