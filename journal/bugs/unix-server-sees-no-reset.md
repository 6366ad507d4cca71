# A server on a Unix socket takes a broken connection for a finished one

    Status: open
    Test: UnixServerTest (expected to fail)
    Found by: a model reading the documents of b664abbb

**How it shows.** A visitor's upload breaks off. A server on a TCP port is reset, but one on a Unix socket reads the end of its input, as after a whole upload. HTTP notices, since a request states its length. A service that reads to the end does not.

**Cause.** A Unix socket has no reset that its peer can choose to send. Linux gives one only if the closing side has unread data, which a server that only reads never sends.

**Not tried.** The router could leave such a socket open until the server gives up. That holds a descriptor for each broken visit, at a visitor's will, and must end at some limit with the same false end.
It could also refuse Unix sockets for anything but HTTP, which it does not parse. [The guide](../../docs/guides/host-a-site.md#a-real-web-server) says to give such a service a TCP port.
