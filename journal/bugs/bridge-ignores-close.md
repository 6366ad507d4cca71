# A bridge does not answer a Close frame

    Findings: new
    Status: fixed
    Test: BridgeServerTest.aCloseFrameComesBeforeTheEnd
    Found by: a model reviewing 4498513b

RFC 6455, section 5.5.1, requires a Close frame in answer to one. Both ends only closed the connection, which a browser reports as an abnormal closure, 1006.

**Cure.** `WebSocketEnd` echoes the frame, and answers a text frame with 1003.
