package org.hollowmere.daemon.bytes;

/** Port numbers inside the network, as the sender sees them. They mean what the applications say; 0 is "none". */
public record Ports(int from, int to) {
    public static final Ports NONE = new Ports(0, 0);
}
