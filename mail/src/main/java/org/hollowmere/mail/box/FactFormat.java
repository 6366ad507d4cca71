package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.MessageName;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** Facts as records, in a file and at hosts alike. docs/protocol/mail.md has the layout. */
public final class FactFormat {
    public static final List<Section> SECTIONS =
            List.of(Section.PICKS, Section.SKIPS, Section.LABELS, Section.ACKS, Section.DONE);

    private static final int VERSION = 1;
    private static final int JOINED_LABELS = 2;
    private static final int COUNT_BITS = 24;

    private enum Shown {
        NOT,
        IN_STREAM,
        ALONE
    }

    private FactFormat() {}

    /**
     * A {@link Fact.Floor} is no such record.
     *
     * @param byTime gives a new position that began about now
     */
    public static Item toItem(Fact fact, Supplier<Position> byTime) {
        var out = new WireWriter().u8(VERSION);
        return switch (fact) {
            case Fact.Pick pick -> {
                out.i64(pick.stream());
                for (Fact.Pick.Copy copy : pick.copies()) write(copy, pick.stream(), out);
                yield new Item(new Name(Section.PICKS, pick.letter()), pick.rank(), out.toBytes());
            }
            case Fact.Skip skip -> {
                out.bytes(skip.letter().toBytes()).i64(skip.stream());
                for (Fact.Skip.Range range : skip.ranges())
                    out.i64(range.first()).i64(range.last());
                yield byContent(Section.SKIPS, skip.letter(), out.toBytes());
            }
            case Fact.Label label -> {
                Encoding.writeText(out.bytes(label.letter().toBytes()), label.label());
                out.i64(label.stream()).i64(label.last()).i64(label.at());
                // A use must outlast a week of repeated acks, however long its letter had waited.
                boolean isLater = label.at() / 1000 > label.letter().began();
                yield byContent(
                        Section.LABELS,
                        isLater ? new Position(label.at() / 1000, 0, 0) : label.letter(),
                        out.toBytes());
            }
            case Fact.Ack ack -> {
                for (Fact.Ack.Entry it : ack.entries())
                    out.i64(it.stream())
                            .i64(it.seq())
                            .i64(it.sentBy())
                            .flag(it.isExact())
                            .i64(0);
                yield new Item(new Name(Section.ACKS, byTime.get()), 0, out.toBytes());
            }
            case Fact.Done done -> {
                for (Key key : done.keys()) write(key, out);
                yield new Item(new Name(Section.DONE, byTime.get()), 0, out.toBytes());
            }
            case Fact.Floor _ -> throw new IllegalArgumentException("a floor is raised, and not written");
        };
    }

    /** Of a record in one of the {@link #SECTIONS}. */
    public static Fact of(Item item) throws StorageFailure {
        return StorageFailure.unlessMalformed(() -> parse(item));
    }

    static Fact parse(Item item) throws Malformed {
        var in = new WireReader(item.body());
        Encoding.version(in, VERSION, VERSION);
        return switch (item.name().section()) {
            case PICKS -> {
                long stream = in.i64();
                yield new Fact.Pick(
                        item.name().position(),
                        stream,
                        item.version() >>> COUNT_BITS,
                        item.version() & ((1 << COUNT_BITS) - 1),
                        rest(in, _ -> copy(stream, in)));
            }
            case SKIPS ->
                new Fact.Skip(Position.read(in), in.i64(), rest(in, _ -> new Fact.Skip.Range(in.i64(), in.i64())));
            case LABELS -> new Fact.Label(Position.read(in), Encoding.text(in), in.i64(), in.i64(), in.i64());
            case ACKS ->
                new Fact.Ack(rest(in, FactFormat::ack).stream()
                        .flatMap(Optional::stream)
                        .toList());
            case DONE -> new Fact.Done(rest(in, FactFormat::key));
            default -> throw new Malformed("it is no fact");
        };
    }

    /** Of two acks, or two lists of keys that are done: the next version of the first, with the entries of both. */
    public static Item join(Item first, Item second) {
        var body = new WireWriter().bytes(first.body()).bytes(second.body(), 1, second.body().length - 1);
        return new Item(first.name(), first.version() + 1, body.toBytes());
    }

    /** One record of what tells those labels' uses apart. It lasts as long as a single one of that second. */
    public static Item joinLabels(List<Fact.Label> labels, long second) {
        var out = new WireWriter().u8(JOINED_LABELS);
        for (Fact.Label it : labels) out.i64(it.number()).i64(it.stream()).i64(it.at());
        return byContent(Section.LABELS, new Position(second, 0, 0), out.toBytes());
    }

    public static boolean isOfJoinedLabels(Item item) {
        return item.name().section() == Section.LABELS && item.body().length > 0 && item.body()[0] == JOINED_LABELS;
    }

    /** Those of such a record. */
    public static List<Fact.Label> joinedLabels(Item item) throws StorageFailure {
        return StorageFailure.unlessMalformed(() -> {
            var in = new WireReader(item.body());
            Encoding.version(in, JOINED_LABELS, JOINED_LABELS);
            return rest(in, _ -> Fact.Label.numbered(item.name().position(), in.i64(), in.i64(), in.i64()));
        });
    }

    /** Two routers that find the same fact write one record. It keeps its letter's age, and its letter's move. */
    private static Item byContent(Section section, Position letter, byte[] body) {
        long hash = Bytes.i64(Suite.hash("mail fact", body), 0);
        return new Item(new Name(section, letter.withNumber(hash)), 0, body);
    }

    private static void write(Fact.Pick.Copy copy, long stream, WireWriter out) {
        write(copy.key(), out.i64(copy.seq()));
        MessageName name = copy.shownAs();
        if (name == null) out.u8(Shown.NOT.ordinal());
        else if (name.equals(new MessageName(stream, copy.seq()))) out.u8(Shown.IN_STREAM.ordinal());
        else write(name, out.u8(Shown.ALONE.ordinal()));
    }

    private static Fact.Pick.Copy copy(long stream, WireReader in) throws Malformed {
        long seq = in.i64();
        Key key = key(in);
        return switch (in.oneOf(Shown.values())) {
            case NOT -> new Fact.Pick.Copy(seq, key, null);
            case IN_STREAM -> new Fact.Pick.Copy(seq, key, new MessageName(stream, seq));
            case ALONE -> new Fact.Pick.Copy(seq, key, name(in));
        };
    }

    /** One that ends in any other number than 0 rested on a guess at its stream, and does not count. */
    private static Optional<Fact.Ack.Entry> ack(WireReader in) throws Malformed {
        var entry = new Fact.Ack.Entry(in.i64(), in.i64(), in.i64(), in.flag());
        return in.i64() == 0 ? Optional.of(entry) : Optional.empty();
    }

    private static void write(Key key, WireWriter out) {
        out.i64(key.high()).i64(key.low()).i64(key.sentAt()).flag(key.isInDrop());
    }

    private static Key key(WireReader in) throws Malformed {
        return new Key(in.i64(), in.i64(), in.i64(), in.flag());
    }

    private static void write(MessageName name, WireWriter out) {
        out.i64(name.stream()).i64(name.seq());
    }

    private static MessageName name(WireReader in) throws Malformed {
        return new MessageName(in.i64(), in.i64());
    }

    private static <T> List<T> rest(WireReader in, Encoding.Reader<T> element) throws Malformed {
        var list = new ArrayList<T>();
        while (in.remaining() > 0) list.add(element.read(in));
        return List.copyOf(list);
    }
}
