package org.hollowmere.core.wire;

import org.jspecify.annotations.Nullable;

/** An IP address and a UDP port. IPv4 is held in its IPv6-mapped form. {@link #toString} hides both. */
public record Endpoint(long high, long low, int port) implements Comparable<Endpoint> {
    private static final long MAPPED = 0xffffL << 32;

    public static Endpoint ipv4(int address, int port) {
        return new Endpoint(0, MAPPED | Integer.toUnsignedLong(address), port);
    }

    /** From an address of 4 or 16 bytes. */
    public static Endpoint of(byte[] address, int port) {
        return address.length == 4
                ? ipv4(Bytes.i32(address, 0), port)
                : new Endpoint(Bytes.i64(address, 0), Bytes.i64(address, 8), port);
    }

    public static Endpoint read(WireReader in) throws Malformed {
        return in.flag() ? new Endpoint(in.i64(), in.i64(), in.u16()) : ipv4((int) in.u32(), in.u16());
    }

    public WireWriter write(WireWriter out) {
        return (isIpv4() ? out.flag(false).u32(low) : out.flag(true).i64(high).i64(low)).u16(port);
    }

    public Endpoint withPort(int other) {
        return new Endpoint(high, low, other);
    }

    public boolean hasAddressOf(Endpoint other) {
        return high == other.high && low == other.low;
    }

    public boolean isIpv4() {
        return high == 0 && low >>> 32 == 0xffff;
    }

    /** 0.0.0.0 or ::, which stand for every address of the machine. */
    public boolean isWildcard() {
        return high == 0 && (low == 0 || low == MAPPED);
    }

    /** The address, in 4 or 16 bytes. */
    public byte[] revealAddress() {
        return (isIpv4()
                        ? new WireWriter(4).u32(low)
                        : new WireWriter(16).i64(high).i64(low))
                .toBytes();
    }

    // Written by hand because every packet calls them, and a record's generated ones are slow until C2 inlines them.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Endpoint that && low == that.low && port == that.port && high == that.high;
    }

    @Override
    public int hashCode() {
        return (Long.hashCode(high) * 31 + Long.hashCode(low)) * 31 + port;
    }

    @Override
    public String toString() {
        return "Endpoint[hidden]";
    }

    /** For hash tables, as with an {@link Id}: one IPv6 network has many addresses with the same hash code. */
    @Override
    public int compareTo(Endpoint other) {
        if (high != other.high) return Long.compare(high, other.high);
        return low != other.low ? Long.compare(low, other.low) : Integer.compare(port, other.port);
    }
}
