# An idle stream now and then brings a thrifty pool's spares back

    Status: open
    Test: ThriftyPoolsTest.anIdleStreamNeverBringsTheSparesBack (expected to fail)
    Found by: a model that moved records to keepers, which moved that class's draws

**How it shows.** In virtual time, an address on a router with many sends one message, and its stream stays open. Its calling pool fell to one tunnel each way after five minutes, and had two again for most of the next fifteen. It costs two tunnels, and loses nothing.

**The cause, by reading.** `TunnelPool.onConversing` takes two datagrams close together for a conversation. An idle stream sends such pairs when either end's leases change.

**To try.** Count only datagrams that carry a message or its receipt.
