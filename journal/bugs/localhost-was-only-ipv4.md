# `localhost` meant only 127.0.0.1, and SAM refused good clients

    Findings: new
    Status: fixed
    Test: SitesTest, SamSessionTest, SamDatagramTest, RoleTest

| how it showed | fix |
| --- | --- |
| `serve site localhost:8080` gave visitors 502 for a server on `::1`, which `curl localhost:8080` reached | `localhost` is tried as 127.0.0.1 and then as `::1`, also for `STREAM FORWARD` |
| The SAM port refused `::1` | SOCKS, SAM and its UDP port listen on both, where the machine has IPv6. Datagrams for `localhost` go to the address that their client dialled |
| A fourth session got a bare `no_capacity`, which the guide blamed on `--max-tunnels` | The reply and the log name the limit that was reached |
| A private key whose 256 unused bytes were not zero was `INVALID_KEY` | They are ignored, as SAM's specification allows |

A session that only dials out still takes one of the three addresses, since SAM does not say in advance that it will never accept.
