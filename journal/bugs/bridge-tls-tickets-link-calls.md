# TLS tickets linked a device's calls to its bridge

    Findings: new
    Status: fixed
    Test: WebSocketDiallerTest
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

**How it showed.** By reading. On real sockets, a second ClientHello under TLS 1.2 then had 590 bytes where the first had 407.

**Cause.** A sleeping device takes new tokens for each call, so that they do not link the places from which it calls. But its dialler kept one `SSLContext`, which resumed the last session.
Whoever ends TLS can link those connections. Under TLS 1.2 the ticket is in the clear, so anyone on the way can.

**Fix.** Each connection has its own context. Under TLS 1.2 each later connection takes one more round trip. The bridge itself can still recognise a device by its guards.
