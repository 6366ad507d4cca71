# Bridges: link packets in WebSockets, behind an ordinary site

## The problem

Where only TCP 443 leaves, a source could send nothing. `tip send` gave up after 48 s, having sent 1,511 packets that one stateless firewall rule recognises.
A client dials every link itself, so one stream can carry them all, and relays need not change. A throw-away prototype showed that, and showed what TCP costs.
All figures are from real processes, on a line with an 80 ms round trip, 0.5% loss each way, 10 Mbit/s up and CUBIC. The prototype's are single runs.

| | p99 of 1,000-byte messages, ms | upload, kbit/s (iperf3: 2,670) |
| --- | --- | --- |
| UDP | 181 | 6,500 to 7,200 |
| prototype: one connection, the router unchanged | 195 to 219 | 757 to 900 |
| prototype: one connection, no packet trains | | 840 to 1,094, and p99 once 6.6 s on a narrow line |
| prototype: a connection for each guard | | 3,500 to 4,700, and p99 of 2.5 to 6.4 s on a narrow line |

## The design

[The protocol](../../docs/protocol/bridges.md) says what was built. The choices:

**Netty, for TLS, HTTP, WebSocket and both kinds of proxy.** It is the heaviest option: 3.7 MB of jars, and in the prototype's measurements 1.1 s and 73 MiB for a first connection, against 0.6 s and 60 MiB
for the JDK's `SSLSocket`. But `SSLSocket` leaves us four parsers to write and keep: HTTP heads, WebSocket frames, CONNECT and SOCKS5. `java.net.http` has no SOCKS and no server, and Java-WebSocket has neither proxy's
password nor a bound on its send queue. A router without a bridge loads none of it.

**The handshake rides in the request to upgrade.** With the handshake inside the WebSocket, anyone who had the path would get a 101, and whoever inspects TLS has the path. Now it takes the card's key. It also saves a round trip.
Wrong guess: that `error_page 404 = /other-path` makes nginx answer as the site does. It gave nginx's built-in page until `recursive_error_pages` was on, and then still turned a DELETE's 405 into a 404. A named location keeps the method.

**No certificate is checked.** Those who most need a bridge are behind an employer's TLS inspection, whose authority the JDK does not know. Checking would shut them out, and adds nothing to the card's key.
The price is that a censor who forges a certificate sees a client that goes on. It could already tell the JDK's ClientHello from a browser's.

**The card has addresses, and a proxy is named by its address.** A DNS query is UDP, and names the site. DNS64 is then missing too, so the client tries NAT64's well-known prefix itself.

**The bridge proves each relay by a handshake of its own.** Options:
- A list of relays, as in the prototype. No complete list exists, by design, and the bridge would need a router and a bootstrap file.
- Passing anything that looks like an initiation, within the limits of dials for strangers. All but one byte of that is the client's choice, and a DNS query can start with any byte. A budget for each subnet would also let one client shut the others out of a relay.
- A proof shared by all sessions. It saves a round trip, and so tells one client which guards another has.

The proof costs one round trip between bridge and relay at each first dial. It shows that a router is there and has agreed to be dialled, and not that it is listed.

**A server claims its port.** Peer backups are offered to a router's old address. Options: the bridge hands out peers, which lets it choose its client's whole network; the bridge holds the backup, which is lost with the bridge; or
the old address is kept. The port now follows from the same machine secret as an unlisted server's own port, so the bridge stores nothing, and its own restart is invisible to links.
The first design used that secret as the session's name too. Two containers from one image would then have shared a session, and each got half of the other's packets.

**A bridge is a witness, but not by its position.** Any other witness whose subnet lies among the far ends prevents a source's calls. Treating bridges so would have made a quarter of them useless, and half in a small network,
although most have no relay beside them. So a bridge prevents calls only if such a relay is known.

**Three connections, acknowledged records and a window.** One TCP connection holds everything behind a lost segment, the link's own resend too, and its delays mislead the uplink's estimate.
A socket's back-pressure cannot replace that estimate: Java has no `TCP_NOTSENT_LOWAT`, and a local proxy accepts megabytes. So records are acknowledged from end to end. That one mechanism chooses the connection, sizes the window, and finds a stall.

**A source with no answer gives up after 11 s**, and not 45. By then it has tried its cards and about 80 other peers. More packets only fill the firewall's log.

## Measurements

`verify/bridges/run`. Each figure is one run. The first table is from eight cores of a fairly quiet machine, before the two mendings below.

| | UDP | bridged |
| --- | --- | --- |
| p50 and p99 of 2,300 messages, ms | 88, 171 | 91, 197 |
| upload, kbit/s (iperf3: 2,588) | | 3,528 |
| upload at 1 Mbit/s, kbit/s, and p99 beside it | 598, 971 | 498, 605 |
| five outages of 2.5 s: p99, and failed links | 2,581, 1 | 4,628, 0 |

Three tips were confirmed in 6.1 to 6.9 s, on three cores. Through CONNECT, SOCKS5 and obfs4 they took 7.0, 6.8 and 5.4 s. With no bridge, a source was told after 12.0 s.

**What each part gains.** These ran after the mendings, on four cores of an overloaded machine, so compare within a row and not with the table above.

| variant | p99 over UDP's | upload, of iperf3's | at 1 Mbit/s: kbit/s, and p99 beside it |
| --- | --- | --- | --- |
| one connection | 1.21 | 59% | |
| two | 1.17 | 71% | |
| three | | | 551, 611 |
| three, and no window | | 109% | 459, 2,891 |

So the connections gain the upload, and the window gains the waits on a narrow line. Wrong guess: that one connection would miss the target for waits by far. Three take about three shares of a congested line, as a browser's do.

**Two mendings.**
- The promise checker's plan `bridges` first broke R13 and R14: 61 of 1,995 healthy messages failed, before any fault. Any burst that filled the window counted as a full line, so the rate fell to 240 kbit/s, and streams backed off.
  The rate now falls only while the window stays a quarter full. The same seed then kept every promise, as did `bridged-restarts`, whose slowest restart took 15.5 s, with every bootstrap peer dead.
- The next route was tried after 1.5 s, so a bridge that fell silent cost 3.5 s, and links fail after 3. It is now five round trips. After outages the p99 became 3,438 ms beside UDP's 2,731, with 3 failed links beside none.

## Left open

- An outage still costs more than over UDP: a stall takes 1 s to notice, and a new connection three round trips.
- With connections reset every second or two, and the bridges down for 8 s, three messages of 1 MiB timed out.
- While a bridge is stopped, nginx logs its users' tries under the site's own rules.
- The browser that shows a source's pages is another program, and nothing here stops its own DNS queries.
