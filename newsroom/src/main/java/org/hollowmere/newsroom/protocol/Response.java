package org.hollowmere.newsroom.protocol;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Receipt;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.store.wire.Encoding;
import org.jspecify.annotations.Nullable;

/** What a host answers. Whatever is signed has been checked when it is read, receipts aside. */
public sealed interface Response {
    enum Refusal {
        BAD_REQUEST,
        NOT_ALLOWED,
        NOT_HELD,
        DELETED,
        /** The item has expired, or would be kept for longer than the roster allows. */
        WRONG_DATE,
        FULL,
        /** The host has just started, and has not yet asked the others what it missed. */
        CATCHING_UP,
        STORAGE_FAILED;

        /** Any other refusal says nothing of what the host has. */
        public boolean meansAbsent() {
            return this == NOT_HELD || this == DELETED;
        }
    }

    record Done() implements Response {}

    record Refused(Refusal why) implements Response {}

    /** The host drew {@code run} when it started. */
    record Published(Freshness freshness, long run, KeyDirectory directory) implements Response {}

    record Tombstones(Freshness freshness, List<Tombstone> tombstones) implements Response {}

    /** The hosts with which this one has caught up. */
    record Copied(List<Address> hosts) implements Response {}

    /** The item was not stored: its proof of work must be {@code times} the base effort. */
    record Price(int times) implements Response {}

    /** The host has the item and its first {@code chunks} chunks, in that {@code run}. With all of them comes a receipt. */
    record Progress(int chunks, @Nullable Receipt receipt, long run) implements Response {
        /** In place of the run of a host that has lost its disk, and has yet to hear from a peer. It is not one of the two copies. */
        public static final long RECOVERING = -2;
    }

    record Found(long proof, Item item) implements Response {}

    record Chunk(byte[] sealed) implements Response {}

    /**
     * A page of the log of changes.
     *
     * @param percentFull of the space for files, or of that for letters, whichever is fuller
     * @param directoryDigest changes with the host's directory
     */
    record Listing(
            Cursor next,
            boolean more,
            Freshness freshness,
            Lineage lineage,
            int percentFull,
            long directoryDigest,
            List<Entry> entries,
            List<Deletion> deletions)
            implements Response {
        public static final int PAGE = 1000;

        /** From here on, operators and journalists are told that a host is filling. */
        public static final int WARNING_PERCENT = 75;

        public record Entry(ItemId item, int chunks) {}
    }

    static Response parse(byte[] bytes, NewsroomId newsroom) throws Malformed {
        var in = new WireReader(bytes);
        Encoding.version(in, Request.VERSION, Request.VERSION);
        return in.end(
                switch (in.u8()) {
                    case 1 -> new Done();
                    case 2 -> new Refused(in.oneOf(Refusal.values()));
                    case 3 -> new Published(in.oneOf(Freshness.values()), in.i64(), KeyDirectory.read(in, newsroom));
                    case 4 -> new Price(Math.clamp(in.u16(), 1, ProofOfWork.MAX_PRICE));
                    case 5 ->
                        new Progress(
                                Encoding.number(in),
                                in.flag() ? new Receipt(in.bytes(Crypto.SIGNATURE)) : null,
                                in.i64());
                    case 6 -> new Found(in.i64(), Item.read(in, newsroom));
                    case 7 -> new Chunk(in.rest());
                    case 8 ->
                        new Listing(
                                Cursor.read(in),
                                in.flag(),
                                in.oneOf(Freshness.values()),
                                Lineage.read(in),
                                in.u8(),
                                in.i64(),
                                Encoding.list(
                                        in, Listing.PAGE, _ -> new Listing.Entry(ItemId.read(in), Encoding.number(in))),
                                Encoding.list(in, Listing.PAGE, Deletion::read));
                    case 9 ->
                        new Tombstones(in.oneOf(Freshness.values()), Encoding.list(in, Listing.PAGE, Tombstone::read));
                    case 10 -> new Copied(Encoding.list(in, Roster.MAX_HOSTS, _ -> new Address(in.bytes(Id.SIZE))));
                    default -> throw new Malformed("unknown response");
                });
    }

    default byte[] toBytes() {
        var out = new WireWriter().u8(Request.VERSION);
        switch (this) {
            case Done() -> out.u8(1);
            case Refused(Refusal why) -> out.u8(2).u8(why.ordinal());
            case Published(Freshness freshness, long run, KeyDirectory directory) ->
                directory.write(out.u8(3).u8(freshness.ordinal()).i64(run));
            case Tombstones(Freshness freshness, List<Tombstone> tombstones) ->
                Encoding.writeList(out.u8(9).u8(freshness.ordinal()), tombstones, Tombstone::write);
            case Copied(List<Address> hosts) -> Encoding.writeIds(out.u8(10), hosts);
            case Price(int times) -> out.u8(4).u16(times);
            case Progress(int chunks, Receipt receipt, long run) -> {
                out.u8(5).u32(chunks).flag(receipt != null);
                if (receipt != null) out.bytes(receipt.signature());
                out.i64(run);
            }
            case Found(long proof, Item item) -> item.write(out.u8(6).i64(proof));
            case Chunk(byte[] sealed) -> out.u8(7).bytes(sealed);
            case Listing page -> {
                page.next.write(out.u8(8)).flag(page.more).u8(page.freshness.ordinal());
                page.lineage.write(out).u8(page.percentFull).i64(page.directoryDigest);
                Encoding.writeList(
                        out,
                        page.entries,
                        (entry, _) -> out.bytes(entry.item.reveal()).u32(entry.chunks));
                Encoding.writeList(out, page.deletions, Deletion::write);
            }
        }
        return out.toBytes();
    }
}
