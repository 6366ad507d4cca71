package org.hollowmere.newsroom.format;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * Asks colleagues' desks to erase those letters of a deleted thread that the asking desk could not open, and so has no
 * tokens for. It travels as a journalist's letter, in a box that the source does not read.
 *
 * @param tips how many the thread was known to have had. Later ones are never erased, and the same goes for {@code replies}
 * @param unopened the {@link SeenTips#tagOf} each letter that the desk could not open, of whatever thread
 */
public record Erasure(ThreadKeys thread, int tips, int replies, Set<Integer> unopened) {
    private static final int DIGITS = 2 * Integer.BYTES;

    public static final int MAX_UNOPENED = Letter.MAX_TEXT_BYTES / DIGITS;

    public static Erasure read(WireReader in) throws Malformed {
        return new Erasure(
                ThreadKeys.read(in),
                Encoding.number(in),
                Encoding.number(in),
                Set.copyOf(Encoding.list(in, MAX_UNOPENED, _ -> (int) in.u32())));
    }

    public void write(WireWriter out) {
        thread.write(out);
        Encoding.writeList(out.u32(tips).u32(replies), unopened, (tag, _) -> out.u32(Integer.toUnsignedLong(tag)));
    }

    /** For a letter of its thread. */
    public boolean covers(ItemId letter, boolean isReply, int number) {
        return number < (isReply ? replies : tips) && unopened.contains(SeenTips.tagOf(letter));
    }

    static Erasure of(Letter letter) throws Malformed {
        String text = letter.text();
        if (text.length() % DIGITS != 0 || !text.chars().allMatch(HexFormat::isHexDigit))
            throw new Malformed("it is no list of letters");
        Set<Integer> unopened = IntStream.range(0, text.length() / DIGITS)
                .mapToObj(i -> HexFormat.fromHexDigits(text, i * DIGITS, (i + 1) * DIGITS))
                .collect(Collectors.toUnmodifiableSet());
        return new Erasure(letter.thread(), letter.answers(), letter.number(), unopened);
    }

    Letter toLetter(JournalistId author, int day) {
        String text =
                unopened.stream().sorted().map(HexFormat.of()::toHexDigits).collect(Collectors.joining());
        return new Letter(thread, author, replies, tips, day, text, List.of(), null);
    }
}
