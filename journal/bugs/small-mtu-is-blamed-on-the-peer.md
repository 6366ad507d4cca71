# Where long packets vanish, a failed message is blamed on the peer

    Findings: new
    Status: fixed
    Test: SmallMtuTest
    Found by: a model reviewing 4498513b

On a line that drops packets over 1,200 bytes, handshakes and builds pass, so the router said that it was ready. Every message timed out, with "The peer did not answer in time".

**Cure.** Two long frames that are each lost ten times on a living link, with none as long delivered since, raise a warning. `status`, the log, the console and a failed `send` show it, and `tip` and `desk` name it.

**Not taken.** Padding every handshake to full size, as QUIC does, would make such a router fail to join, but costs ten times the bytes at each dial, and most in a storm. Making the router not ready would let two neighbours that withhold acks switch it off.
