# One benchmark in 256 lost every router at its start

    Findings: new
    Status: fixed
    Test: HostsTest.routersCanListenWhateverTheBenchmarksProcessId

In [one real storm](../decisions/resting-on-full-cores.md#real-storms) every router ended within seconds, and its new start-up cache was suspected. That would have been serious, since the shipped cache is made in the same way.

That commit's cache was then trained 74 times, 60 of them on 32 cores, and routers ran with every one.
But a benchmark took the last byte of its loopback address from its process id, and on Linux the JDK refuses to bind a loopback address that ends in 255. Given `127.64.1.255`, that commit lost every router with "Cannot listen", and with `127.64.1.0` none.
The storm's logs and process id were not kept, so this is the likely cause and not a proven one: 74 good caches still allow a fault in one of 25. Users' routers choose no such address.

A cache is now also synced before it gets its name, since one that a power cut had left with a hole would crash every start. That has no test.
