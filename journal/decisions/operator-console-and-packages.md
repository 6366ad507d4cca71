# The console and the packages

*Begun on 2027-01-04, at `ad239ad`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

## A page with no script

The console could have been a script that polls JSON and draws charts. It is HTML and SVG made by the router, refreshed by
the browser every 5 s, so its policy can be `default-src 'none'` and there is nothing to inject into. It takes only `GET`, and
changes nothing.

Every user of the machine can reach a loopback port, so the page holds no names or addresses at all: destinations are
numbered. Requests are answered from samples taken every 5 s, not from the router's thread, so nobody can poll the byte
counters finely enough to follow single messages, and a stuck router shows as one. The JDK's HTTP server and Prometheus's
text writer do the rest; a test with `-Xlog:class+load` shows that neither is loaded without `--console`.

The console's test found a bug in the core. It restarts a router in a network of 11, and waited three minutes in vain for
"reachable". A restarted router dials its saved peers, which there is everyone, so no *stranger* was left to visit it, and it
concluded that it was behind NAT. A rolling upgrade would have left a small network with no relays. Now silence does not
overturn an earlier "reachable" if the router has sent to half of those that it knows. It still takes 45 s to say so.

## The drain is a fixed wait

A stopping relay cannot see that owners have moved: they keep a replaced tunnel for 10 s (outbound) or 100 s (inbound), for what
is still on its way. So it waits 3 s, about a build and a publication, or 0.3 s if it carries nothing. The 3 s is a judgement,
and was not compared with other values.

## Packages

`jlink` with `java.base`, `java.sql` and `jdk.httpserver` gives packages of 43 MB, and 95 MB installed. `jdeps` also names
`java.desktop`, which Jackson looks for and does without; the packages' test runs TOML, SQLite and the console on the cut runtime.

The unit scored 1.3 ("OK") in `systemd-analyze security --offline`, and passes `systemd-analyze verify`. **It has not been run
by systemd**, since the machine had none running. Instead the `.deb` was installed, and its `ExecStart` run as its user with no
capabilities. Under `strace -f -c`, a router that opened a mailbox and served its console made 80 different system calls, all
within the unit's filter but `fchown`; that run was as root, and SQLite calls it only then.

The guides to a relay and to a network were followed in 13 network namespaces with addresses in 13 different /16s, without
`--testnet`, and with small stand-ins for `ssh`, `sudo` and `systemctl`. `GuidesIT` runs the guides to a drop and to an application.
