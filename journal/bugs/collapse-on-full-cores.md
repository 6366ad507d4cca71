# Routers that share full cores do not recover from a large outage

    Findings: new
    Status: open
    Test: ./hollowmere sim scenarios/everyday.json --routers 100, with routers_per_core 40 and packet_us 70

446 real routers on 24 cores lost a fifth of their number, [twice](../measurements/forty-thousand-real.md). The other machines stayed full for as long as the runs lasted, nearly three minutes, and 30 to 38% of all messages failed, explicitly.
Promises 4 and 5 broke, and [promise 1's time limit](outcomes-late-on-full-cores.md).

[Doing less when everybody is late](../decisions/lateness.md) came between the two runs. The second had two fifths as many builds, but slower machines, and still sent over twice its calm number of packets.

A volunteer does not share a core with twenty others, but a testnet does, and so will the run of 40,000. On full cores every process gets the same share, which is less than a floodfill needs even when calm. So nothing recovers until the others leave CPU over.
On those machines the network's own forwarding also competes for the cores. Its part was not measured.
