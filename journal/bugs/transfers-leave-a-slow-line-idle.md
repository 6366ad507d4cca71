# Transfers leave a slow line idle, and at 128 kbit/s a chat's file hardly moves

    Findings: new
    Status: open
    Test: none
    Found by: a model mending the chat, at 48c9be0a

**How it shows.** On real routers on loopback, with `--up-kbit 128`, a file of 600 kB had 4 of its 20 parts stored after 750 s, and was not done after 900 s and 2.4 MB. Only one part of 30 KiB was under way at a time, so most tries timed out.
Later texts to that person wait behind it, until `/delete` takes it back. The routers shared three busy cores, which may have made it worse.

**Cause.** Not established. [The chat's own fault](file-never-leaves-a-slow-line.md) is mended, and that entry has the times of single sends, and a lead: `OutboundTunnel.onCongested` treats the queue of its own line as a relay's.

**What to try.** Show it in `VirtualNetwork` with short round trips and a limited uplink. Then keep the window of `Lane.TRANSFERS` open while the only queue is the router's own, and nothing else contends for the line.
