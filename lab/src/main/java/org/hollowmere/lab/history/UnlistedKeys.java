package org.hollowmere.lab.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;

/**
 * The blinded keys of unlisted routers' destinations, by their first eight bytes. It is a sorted table, so that the
 * processes of a machine can map one copy. Any number of threads may share one.
 */
public final class UnlistedKeys {
    /** Owners store under tomorrow's key before midnight, and clocks can be wrong. */
    private static final long MARGIN_MILLIS = 3_600_000;

    private static final int ROW_BYTES = Long.BYTES + 2 * Integer.BYTES;

    public record Owner(int destination, int router) {}

    private record Row(long prefix, Owner owner) {}

    private final ByteBuffer rows;

    private UnlistedKeys(ByteBuffer rows) {
        this.rows = rows;
    }

    /** For a run between two Unix times. The addresses are listed by destination. */
    public static UnlistedKeys of(List<Owner> owners, List<Address> addresses, long from, long until, Crypto crypto) {
        var all = new ArrayList<Row>();
        for (long day = DailyKeys.day(from - MARGIN_MILLIS); day <= DailyKeys.day(until + MARGIN_MILLIS); day++) {
            for (Owner owner : owners) all.add(new Row(prefix(addresses.get(owner.destination), day, crypto), owner));
        }
        all.sort(Comparator.comparingLong(Row::prefix));
        ByteBuffer rows = ByteBuffer.allocate(all.size() * ROW_BYTES);
        for (Row row : all)
            rows.putLong(row.prefix).putInt(row.owner.destination).putInt(row.owner.router);
        return new UnlistedKeys(rows);
    }

    public static UnlistedKeys map(Path file) throws IOException {
        try (var channel = FileChannel.open(file)) {
            return new UnlistedKeys(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
        }
    }

    public void write(Path file) throws IOException {
        Files.deleteIfExists(file); // A process that has mapped the old one keeps it.
        byte[] bytes = new byte[rows.capacity()];
        rows.get(0, bytes);
        Files.write(file, bytes);
    }

    boolean isEmpty() {
        return rows.capacity() == 0;
    }

    /** There are several if the address has slots. */
    List<Owner> ownersOf(long prefix) {
        int low = 0;
        int high = rows.capacity() / ROW_BYTES;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rows.getLong(middle * ROW_BYTES) < prefix) low = middle + 1;
            else high = middle;
        }
        var owners = new ArrayList<Owner>(0);
        for (int at = low * ROW_BYTES; at < rows.capacity() && rows.getLong(at) == prefix; at += ROW_BYTES) {
            owners.add(new Owner(rows.getInt(at + Long.BYTES), rows.getInt(at + Long.BYTES + Integer.BYTES)));
        }
        return owners;
    }

    private static long prefix(Address address, long day, Crypto crypto) {
        try {
            byte[] factor = DailyKeys.of(crypto, address, day).blindingFactor();
            return Bytes.i64(crypto.blind(address.reveal(), factor), 0);
        } catch (Malformed e) {
            throw new IllegalArgumentException("a plan's address is not a valid key", e);
        }
    }
}
