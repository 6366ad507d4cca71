package org.hollowmere.newsroom.format;

import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Asks colleagues to finish a deletion. The desk that has deleted the {@code threads} cannot tell whether a letter that it could
 * not open is one of theirs, and has no token for it. So it names all such letters, and a desk that has opened one can tell. A
 * letter that came later is never meant. It travels as a journalist's letter, in a box that no source reads.
 *
 * @param carrier the keys of a deleted thread, from which that box follows
 * @param letters each by {@link #prefixOf}
 */
public record Erasure(ThreadKeys carrier, List<ThreadId> threads, List<Long> letters) {
    /** In base 64, these fit {@link Letter#MAX_TEXT_BYTES}. */
    private static final int MAX_THREADS = 700;

    private static final int MAX_LETTERS = 2800;

    /** As many as it takes to pair every thread with every letter. */
    public static List<Erasure> of(ThreadKeys carrier, Collection<ThreadId> threads, Collection<ItemId> unopened) {
        return threads.stream()
                .gather(Gatherers.windowFixed(MAX_THREADS))
                .flatMap(some -> unopened.stream()
                        .map(Erasure::prefixOf)
                        .sorted()
                        .gather(Gatherers.windowFixed(MAX_LETTERS))
                        .map(letters -> new Erasure(carrier, some, letters)))
                .toList();
    }

    public static long prefixOf(ItemId letter) {
        return Bytes.i64(letter.reveal(), 0);
    }

    public static Erasure read(WireReader in) throws Malformed {
        return readLists(ThreadKeys.read(in), in);
    }

    public void write(WireWriter out) {
        carrier.write(out);
        writeLists(out);
    }

    /** Names it until it has been sealed. */
    public ItemId digest() {
        return new ItemId(Suite.hash("erasure", Encoding.bytesOf(this::write)));
    }

    @Override
    public String toString() {
        return "Erasure[hidden]";
    }

    static Erasure in(Letter letter) throws Malformed {
        try {
            return Encoding.whole(Base64.getDecoder().decode(letter.text()), in -> readLists(letter.thread(), in));
        } catch (IllegalArgumentException _) {
            throw new Malformed("an erasure is not in base 64");
        }
    }

    Letter toLetter(JournalistId author, int day) {
        String text = Base64.getEncoder().encodeToString(Encoding.bytesOf(this::writeLists));
        return new Letter(carrier, author, 0, 0, day, text, List.of(), null);
    }

    private static Erasure readLists(ThreadKeys carrier, WireReader in) throws Malformed {
        return new Erasure(
                carrier,
                Encoding.list(in, MAX_THREADS, _ -> new ThreadId(in.bytes(Id.SIZE))),
                Encoding.list(in, MAX_LETTERS, WireReader::i64));
    }

    private void writeLists(WireWriter out) {
        Encoding.writeIds(out, threads);
        Encoding.writeList(out, letters, (prefix, _) -> out.i64(prefix));
    }
}
