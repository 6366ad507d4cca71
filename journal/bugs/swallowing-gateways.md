# Gateways that swallowed datagrams kept their tunnels for a minute

    Findings: new
    Status: fixed
    Test: SwallowingGatewaysTest

**How it showed.** In the first whole run of `verify/promises/router/record hostile` (seed 8103), four of 24 routers began to drop what they carried. One address then got nothing for 57 s, while it went on publishing the same leases.
81 of 4,673 messages between healthy ends failed, which breaks R13. The run does not show which relays were its hops. Gateways that answer echoes and pass on nothing else gave the same picture in virtual time, for up to 76 s.

**Cause.** Only a loop finds such a tunnel, and three things delayed that.

- A tunnel that had often passed was not tested again for 32 s, and a hop can cause the suspicions that lead there.
- That held even when it was the partner in a lost loop. So the new outbound tunnels were dropped instead, one after another, and their honest hops were penalised.
- A lost loop was excused if its partner had left service meanwhile. Those partners kept leaving, so the guilty tunnel collected no strikes.

**Fix.** A lost loop has its partner tested at once. A partner that was itself dropped only for lost loops, with no working partner, excuses nothing. The longest backoff is 16 s, since the new leases must be published while waiting messages can still arrive.

**Cost.** Under overload a suspected tunnel sends a small datagram every 16 s, and not 32. Where loops are lost to overload, an old tunnel can be dropped sooner.

**What is left.** Such gateways still cost up to about 23 s, and some honest tunnels are still dropped and penalised in that time.

**Tests.** On seeds 0 to 15 the tunnels are replaced in 13 to 23 s; before, on seeds 0 to 5, in 17 to 48 s. With new outbound tunnels it takes 13 to 18 s, and 22 to 39 s with the shorter backoff alone. Each of the three changes was taken out, and a test failed.

**A wrong guess.** A publication stops suspecting its tunnels once it suspects every replica. Making it go on changed nothing.

**Rerun.** The same plan and seed at `ad0eb235` kept every rule, and its slowest message took 24 s. A seed does not fix the paths, so that says little. 68 fault seeds of the simulator passed.

**Attacked.** By reading only. A tunnel is the suspect of one loop at a time, so lost loops cannot multiply under overload. A hop that drops loops to one honest gateway earns it one strike, and the next loop has another partner.
A lost loop cannot show which of its tunnels is at fault, so the penalties on honest hops were left: they lower a weight, or ban for 15 s at first, and a hostile hop can cause the same by calling the next one unreachable.
