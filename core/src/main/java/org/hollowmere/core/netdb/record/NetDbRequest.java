package org.hollowmere.core.netdb.record;

import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** What a destination asks of a floodfill, always through a tunnel. */
public sealed interface NetDbRequest {
    record Store(LeaseRecord record, @Nullable ReturnAddress replyTo) implements NetDbRequest {}

    record Renew(FreshnessSignature freshness, @Nullable ReturnAddress replyTo) implements NetDbRequest {}

    /** A new version that reuses the key part of the ciphertext that the floodfill holds. */
    record Update(FreshnessSignature freshness, byte[] leasePart, ReturnAddress replyTo) implements NetDbRequest {}

    /**
     * A floodfill with no fresh copy forwards the lookup to the one at position {@code replica}, which replies.
     *
     * @param wanted the reply has one of these slots if it can, and otherwise any
     */
    record Lookup(BlindedKey key, long replica, ReturnAddress replyTo, SlotSet wanted) implements NetDbRequest {
        /** Padded to limit amplification: the usual reply is under four times this size. Two lookups fit one cell. */
        private static final int SIZE = 400;

        public Lookup(BlindedKey key, long replica, ReturnAddress replyTo) {
            this(key, replica, replyTo, SlotSet.ALL);
        }
    }

    record StoreAlias(
            AliasSlot slot, AliasSlot.Entry entry, @Nullable ReturnAddress replyTo) implements NetDbRequest {}

    record FindAlias(AliasSlot slot, ReturnAddress replyTo) implements NetDbRequest {}

    record FindRelays(ReturnAddress replyTo) implements NetDbRequest {
        /** Padded to limit amplification. */
        private static final int SIZE = 300;
    }

    /** One piece of the network file. It names no edition, so every asker's requests are alike. */
    record FindNetworkFile(int piece, ReturnAddress replyTo) implements NetDbRequest {}

    static NetDbRequest read(WireReader in) throws Malformed {
        return switch (in.u8()) {
            case 1 -> in.end(new Store(LeaseRecord.read(in), in.flag() ? ReturnAddress.read(in) : null));
            case 2 -> in.end(new Renew(FreshnessSignature.read(in), in.flag() ? ReturnAddress.read(in) : null));
            case 3 -> {
                if (in.remaining() != Lookup.SIZE - 1) throw new Malformed("a lookup is padded");
                yield new Lookup(
                        new BlindedKey(in.bytes(Id.SIZE)),
                        in.i64(),
                        ReturnAddress.read(in),
                        SlotSet.ALL.without(new SlotSet(in.u8())));
            }
            case 4 ->
                in.end(new StoreAlias(
                        new AliasSlot(in.bytes(Id.SIZE)),
                        new AliasSlot.Entry(in.bytes(Id.SIZE)),
                        in.flag() ? ReturnAddress.read(in) : null));
            case 5 -> in.end(new FindAlias(new AliasSlot(in.bytes(Id.SIZE)), ReturnAddress.read(in)));
            case 6 -> {
                if (in.remaining() != FindRelays.SIZE - 1) throw new Malformed("a request for relays is padded");
                yield new FindRelays(ReturnAddress.read(in));
            }
            case 7 -> in.end(new Update(FreshnessSignature.read(in), in.blob(), ReturnAddress.read(in)));
            case 8 -> {
                if (in.remaining() != FindRelays.SIZE - 1) throw new Malformed("a request for a piece is padded");
                yield new FindNetworkFile(in.u8(), ReturnAddress.read(in));
            }
            default -> throw new Malformed("unknown request");
        };
    }

    @Nullable
    ReturnAddress replyTo();

    /** Whether it says anything of a destination, so that only a floodfill that keeps records may act on it. */
    default boolean namesKey() {
        return !(this instanceof FindRelays || this instanceof FindNetworkFile);
    }

    /** The lease record that it stores or renews, if it does. */
    default @Nullable RecordKey published() {
        return switch (this) {
            case Store store -> store.record.freshness().recordKey();
            case Renew renew -> renew.freshness.recordKey();
            case Update update -> update.freshness.recordKey();
            default -> null;
        };
    }

    default byte[] toBytes() {
        var out = new WireWriter();
        switch (this) {
            case Store(LeaseRecord record, ReturnAddress replyTo) -> writeIfAny(replyTo, record.write(out.u8(1)));
            case Renew(FreshnessSignature freshness, ReturnAddress replyTo) ->
                writeIfAny(replyTo, freshness.write(out.u8(2)));
            case Update(FreshnessSignature freshness, byte[] leasePart, ReturnAddress replyTo) ->
                replyTo.write(freshness.write(out.u8(7)).blob(leasePart));
            case Lookup(BlindedKey key, long replica, ReturnAddress replyTo, SlotSet wanted) ->
                replyTo.write(out.u8(3).bytes(key.reveal()).i64(replica))
                        .u8(SlotSet.ALL.without(wanted).bits())
                        .zeros(Lookup.SIZE - out.length());
            case StoreAlias(AliasSlot slot, AliasSlot.Entry entry, ReturnAddress replyTo) ->
                writeIfAny(replyTo, out.u8(4).bytes(slot.reveal()).bytes(entry.reveal()));
            case FindAlias(AliasSlot slot, ReturnAddress replyTo) ->
                replyTo.write(out.u8(5).bytes(slot.reveal()));
            case FindRelays(ReturnAddress replyTo) -> replyTo.write(out.u8(6)).zeros(FindRelays.SIZE - out.length());
            case FindNetworkFile(int piece, ReturnAddress replyTo) ->
                replyTo.write(out.u8(8).u8(piece)).zeros(FindRelays.SIZE - out.length());
        }
        return out.toBytes();
    }

    private static void writeIfAny(@Nullable ReturnAddress replyTo, WireWriter out) {
        out.flag(replyTo != null);
        if (replyTo != null) replyTo.write(out);
    }
}
