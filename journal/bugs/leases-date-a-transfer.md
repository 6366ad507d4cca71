# An address's leases show when it begins to receive a transfer

    Findings: new
    Status: fixed
    Test: WatchedAddressTest

A message of 256 KiB makes its receiver exchange both inbound tunnels for wide ones, and publish them. Whoever knows the address learns the time by lookups alone, and can match it with a burst on a suspect's line. It needs no relay. A sender of short messages shows nothing.

**How it showed.** By [a second reading](../reviews/changes-after-4aca819d.md). After 300 kB a stranger finds neither of the earlier leases, and after 20 kB both. By reading, `179b17f6` changed them too, from about 800 kB.

| option | what it costs |
| --- | --- |
| Leave the bit `wide` out of the record | It hides nothing, since both leases still change early |
| Keep wide inbound tunnels always | Each hop is told the class. If only the store's hosts do so, a guard that sees idle wide tunnels all day knows that this IP address is a newsroom's or a mailbox's host |
| Keep the published tunnels as they are, and give the wide ones only to the sender, in its stream | Two more tunnels during a transfer. A stranger could still probe, by sending one and timing how soon it gets wide leases. Try this first |

**Cure.** At first none of those: an unlisted router, and a newsroom's host, changes no published tunnel for a transfer, so what is sent to it stays slow. [An address on a relay still showed it](leases-show-a-transfer.md). Then [the third was built](../decisions/unpublished-tunnels-for-transfers.md).
