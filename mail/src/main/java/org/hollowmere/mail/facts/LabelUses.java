package org.hollowmere.mail.facts;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.store.wire.Suite;

/** Which streams have had each label of a reader's. Two readers can choose the same, and either may send an old ack again. */
final class LabelUses {
    /** A use is recorded again after this. */
    private static final long PERIOD_MILLIS = Duration.ofHours(12).toMillis();

    /** An application that uses labels again repeats no ack after seven days. */
    private static final long LIFE_MILLIS = Duration.ofDays(8).toMillis();

    /** What a label begins with that is known only by its number. */
    private static final String NUMBERED = "\0";

    private record Use(long label, long stream, long at, boolean isWritten) {}

    private record Text(MessageName last, String label) {}

    private final Table<Use> uses;
    private final Table<Text> texts;

    LabelUses(Table.Space space) {
        uses = space.table(
                it -> List.of(it.label, it.stream, it.at, it.isWritten),
                in -> new Use(in.number(), in.number(), in.number(), in.flag()));
        texts = space.table(LabelUses::fieldsOf, LabelUses::text);
    }

    /** It is never 0. */
    static long numberOf(String label) {
        long number = label.matches(NUMBERED + "[0-9a-f]{16}")
                ? HexFormat.fromHexDigitsToLong(label.substring(1))
                : Bytes.i64(Suite.hash("mail name", label.getBytes(StandardCharsets.UTF_8)), 0);
        return number == 0 ? 1 : number;
    }

    static String numbered(long number) {
        return NUMBERED + HexFormat.of().toHexDigits(number);
    }

    static long periodOf(long time) {
        return time - Math.floorMod(time, PERIOD_MILLIS);
    }

    void learn(Fact.Label fact, boolean isWritten) {
        long label = numberOf(fact.label());
        if (!hasUse(label, fact.stream(), fact.at(), isWritten))
            uses.add(new Use(label, fact.stream(), fact.at(), isWritten));
        if (!fact.label().startsWith(NUMBERED))
            texts.add(new Text(new MessageName(fact.stream(), fact.last()), fact.label()));
    }

    /** Whether that use is known for this period, or a later one. */
    boolean hasUse(long label, long stream, long time, boolean mustBeWritten) {
        for (Use use : uses.with(label, stream))
            if (use.at >= periodOf(time) && (use.isWritten || !mustBeWritten)) return true;
        return false;
    }

    /** The streams that an ack of this label may mean. */
    Set<Long> usersOf(long label) {
        long newest = Long.MIN_VALUE;
        for (Use use : uses.with(label)) newest = Math.max(newest, use.at);
        var streams = new LinkedHashSet<Long>();
        for (Use use : uses.with(label)) if (use.at + LIFE_MILLIS >= newest) streams.add(use.stream);
        return streams;
    }

    /** The labels of streams whose last known message is not acknowledged. */
    List<String> unread(Predicate<MessageName> isAcknowledged, int limit) {
        var labels = new LinkedHashSet<String>();
        for (Text text : texts.with()) {
            if (labels.size() == limit) break;
            if (!isAcknowledged.test(text.last)) labels.add(text.label);
        }
        return new ArrayList<>(labels);
    }

    /** For a stream that is acknowledged up to there. */
    void forgetText(MessageName upTo) {
        for (Text text : texts.with(upTo.stream())) {
            if (text.last.seq() > upTo.seq()) return;
            texts.remove(text);
        }
    }

    private static List<Object> fieldsOf(Text text) {
        var fields = new ArrayList<Object>(List.of(text.last, (long) text.label.length()));
        text.label.chars().forEach(it -> fields.add((long) it));
        return fields;
    }

    private static Text text(Table.Fields in) {
        MessageName last = in.name();
        var label = new StringBuilder();
        for (long left = in.number(); left > 0; left--) label.append((char) in.number());
        return new Text(last, label.toString());
    }
}
