package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.node.sqlite.RowScanner;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;

/**
 * Fills a new database with every body, tombstone and directory in a damaged file that still verifies. No index of that
 * file is used, and its rows of {@code items} only spare work: an item that has none is kept all the same.
 */
final class Salvage {
    // The columns of `items` in HostTables.SCHEMA. The other two tables have a key and a value.
    private static final int ID = 0;
    private static final int POSITION = 1;
    private static final int CHUNKS = 6;
    private static final int PROOF = 10;
    private static final int PAID = 11;
    private static final int FETCHED = 13;
    private static final int TOMBSTONE = 14;
    private static final int VALUE = 1;

    /** What an old row says. The {@link Scrubber} verifies the chunks, and solves the proof again if it is wrong. */
    private record Hint(long position, long chunks, long proof, long paid, boolean fetched) {}

    private final Path file;
    private final NewsroomId newsroom;
    private final ChunkFiles files;
    private final Database fresh;

    // They have an entry for each row, without its body.
    private final Map<ItemId, Hint> hints = new HashMap<>();
    private final Map<ItemId, Tombstone> tombstones = new HashMap<>();
    private final Set<ItemId> items = new HashSet<>();
    private final Map<ItemId, Long> positions = new HashMap<>();

    private long lastPosition;
    private boolean hasDirectory;

    /** The new log begins after {@code lastPosition}, so that whoever is reading the old one misses nothing. */
    Salvage(Path file, NewsroomId newsroom, ChunkFiles files, Database fresh, long lastPosition) {
        this.file = file;
        this.newsroom = newsroom;
        this.files = files;
        this.fresh = fresh;
        this.lastPosition = lastPosition;
    }

    /** False if nothing in the file is this newsroom's. */
    boolean run() throws IOException {
        RowScanner.scan(file, TOMBSTONE + 1, this::onRowOfItems);
        List<ItemId> log = new ArrayList<>(hints.keySet());
        log.sort(Comparator.<ItemId>comparingLong(id -> hintFor(id).position).thenComparing(Comparator.naturalOrder()));
        for (ItemId id : log) {
            long position = positionOf(id);
            Tombstone tombstone = tombstones.get(id);
            if (tombstone != null) HostTables.insert(fresh, id, new Deletion(hintFor(id).proof, tombstone), position);
        }
        RowScanner.scan(file, VALUE + 1, this::onBodyOrDirectory);
        return hasDirectory || !items.isEmpty() || !tombstones.isEmpty();
    }

    private void onRowOfItems(RowScanner.Row row) {
        if (row.bytes(ID).length != Id.SIZE) return;
        var id = new ItemId(row.bytes(ID));
        Tombstone tombstone = parse(row.bytes(TOMBSTONE), Tombstone::read).orElse(null);
        if (tombstone != null && resembles(tombstone.item(newsroom), row.bytes(ID))) {
            id = tombstone.item(newsroom);
            tombstones.put(id, tombstone);
        }
        hints.put(
                id,
                new Hint(
                        row.number(POSITION),
                        row.number(CHUNKS),
                        row.number(PROOF),
                        row.number(PAID),
                        row.number(FETCHED) == 1));
    }

    private void onBodyOrDirectory(RowScanner.Row row) throws IOException {
        Item item = parse(row.bytes(VALUE), in -> Item.read(in, newsroom)).orElse(null);
        if (item != null) {
            // Letters and notes are signed. Only an id shows that a manifest is intact.
            boolean isIntact = item.header().kind() != Item.Kind.FILES
                    || hints.containsKey(item.id())
                    || resembles(item.id(), row.bytes(ID));
            if (isIntact && !tombstones.containsKey(item.id()) && items.add(item.id())) insert(item);
        } else if (isDirectory(row.bytes(VALUE))) {
            HostTables.saveDirectory(fresh, row.bytes(VALUE));
            hasDirectory = true;
        } else if (row.isListed() && isDirectoryOfOtherVersion(row.bytes(VALUE))) {
            throw new Database.OtherVersion();
        }
    }

    private boolean isDirectory(byte[] bytes) {
        return parse(bytes, in -> KeyDirectory.read(in, newsroom)).isPresent();
    }

    /**
     * For bytes that are no directory of this version. A roster begins with its version and its newsroom, and is written in
     * the oldest version that can hold it. So if it can be read under another number, only the number is damaged.
     */
    private boolean isDirectoryOfOtherVersion(byte[] bytes) {
        try {
            var in = new WireReader(bytes);
            var _ = in.u8();
            if (!newsroom.equals(new NewsroomId(in.bytes(Id.SIZE)))) return false;
            var _ = Roster.read(new WireReader(bytes));
            return false;
        } catch (Malformed e) {
            return Encoding.isOtherVersion(e)
                    && IntStream.range(0, 1 << Byte.SIZE).noneMatch(version -> {
                        byte[] renumbered = bytes.clone();
                        renumbered[0] = (byte) version;
                        return isDirectory(renumbered);
                    });
        }
    }

    /** It may have had a receipt, so it is never taken for an abandoned upload. */
    private void insert(Item item) throws IOException {
        Hint hint = hintFor(item.id());
        HostTables.insert(
                fresh,
                item,
                new HostTables.Progress(
                        positionOf(item.id()),
                        chunksOf(item, hint.chunks),
                        item.header().expires(),
                        hint.proof,
                        Math.clamp(hint.paid, 0, ProofOfWork.MAX_PRICE),
                        hint.fetched));
    }

    private int chunksOf(Item item, long claimed) throws IOException {
        Manifest manifest = item.manifest();
        long fullChunks = files.length(item.id()) / Manifest.SEALED_CHUNK;
        int chunks = Math.clamp(Math.min(claimed, fullChunks), 0, manifest.chunks());
        while (chunks < manifest.chunks()
                && manifest.matches(chunks, files.read(item.id(), chunks, manifest.sealedLength(chunks)))) {
            chunks++;
        }
        return chunks;
    }

    private Hint hintFor(ItemId id) {
        return hints.getOrDefault(id, new Hint(0, 0, 0, 0, false));
    }

    private long positionOf(ItemId id) {
        return positions.computeIfAbsent(id, _ -> ++lastPosition);
    }

    /** The hash of damaged bytes has nothing in common with the stored id, so one that is close shows damage to that id. */
    private static boolean resembles(ItemId computed, byte[] stored) {
        byte[] hash = computed.reveal();
        return stored.length == hash.length
                && IntStream.range(0, hash.length)
                                .filter(i -> hash[i] == stored[i])
                                .count()
                        >= hash.length / 2;
    }

    private static <T> Optional<T> parse(byte[] bytes, Encoding.Reader<T> reader) {
        try {
            return Optional.of(Encoding.whole(bytes, reader));
        } catch (Malformed _) {
            return Optional.empty();
        }
    }
}
