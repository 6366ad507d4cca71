# The tail in outages

2027-01-08. Simulated with stand-in cryptography.

## The problem

At `179b17f6`, `outage` had a p99 of 3.6 times the floor among 2,000 routers, and 1,266 messages failed. Among 150 it was 1.6 to 1.8, and none did.

`sim --trace` and [`lab why`](../../docs/lab.md#why-messages-were-slow) were built to find out why. Among 1,000 routers, 11,353 waits of over 1.5 times the floor and all 195 failures began after the lines had narrowed.

## Faults

| fault | cure |
| --- | --- |
| A lease that was replaced while it was failing, and so never counted as lost, stayed published until the next renewal, up to 8 s later | It is withdrawn as a lost one is |
| A relay needs two reflectors to time its line, and had four. With three dead or narrowed it went on sending 10 Mbit/s into 512 kbit/s | A relay has eight |
| A floodfill looked at its load only when it forwarded a cell. Once its tunnels had left, its own destinations lost their larger share of a line that lookups kept full | It looks at every frame |
| A router's acks and builds for its own guards waited for a round of all its links | They have every second turn |
| A gateway with a queue behind a dead hop said "busy", so senders rested as if from a crowd | It says "stalled" |
