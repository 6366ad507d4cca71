# The UDP socket does not notice a capped buffer, or a card that refuses runs

    Findings: new
    Status: fixed
    Test: UdpSocketTest.aBufferThatIsTooSmallIsNamedWithItsCure, UdpSocketTest.whereRunsAreRefusedNoPacketIsLostAndSegmentingStops
    Found by: a model reviewing 4498513b

Linux caps the 4 MiB that the socket asks for at `rmem_max`, commonly 208 KiB, without an error. A relay now reads the size back and logs the cure, and the .deb ships a sysctl file.

A card that cannot segment refused every run, which was then sent packet by packet, for ever. After 16 such runs in a row the socket stops making runs. That needs no `errno`, and also covers the refusals that are not `EIO`.
