package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.newsroom.format.ItemFormat;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.wire.Encoding;

/**
 * What sources, journalists and hosts say to each other, and a letter behind its encryption. Whatever parses must be
 * written back as it came, and no file name may leave its folder, or hide.
 */
public final class NewsroomTarget implements Target {
    private static final NewsroomId NEWSROOM = NewsroomId.of(new Seed(new byte[Seed.SIZE]));

    /** The fuzzer could not find valid keys, with which a letter starts. */
    private static final byte[] THREAD =
            Encoding.bytesOf(new SourceKeys(NEWSROOM, new Seed(new byte[Seed.SIZE])).thread()::write);

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(4)) {
            case 0 -> {
                byte[] record = in.rest();
                checkSame(record, NewsroomRecord.parse(record, NEWSROOM).toBytes());
            }
            case 1 -> {
                View nobody = View.empty(NEWSROOM.group());
                if (in.below(2) == 0) Request.Envelope.parse(in.rest(), nobody);
                else Response.Envelope.parse(in.rest(), nobody, new Address(NEWSROOM.reveal()));
            }
            case 2 -> {
                byte[] letter = new WireWriter().bytes(THREAD).bytes(in.rest()).toBytes();
                checkSame(
                        letter,
                        Encoding.bytesOf(Encoding.whole(letter, it -> Letter.read(it, ItemFormat.CURRENT))::write));
            }
            default -> {
                var names = new ArrayList<String>();
                while (in.hasMore() && names.size() < 8) names.add(new String(in.chunk(255), UTF_8));
                check(FileNames.harmless(names));
            }
        }
    }

    private static void checkSame(byte[] read, byte[] written) {
        if (!Arrays.equals(read, written)) throw new AssertionError("one value has two encodings");
    }

    private static void check(List<String> names) {
        if (Set.copyOf(names).size() < names.size()) throw new AssertionError("two files have one name");
        for (String name : names) {
            boolean bad = name.isEmpty()
                    || name.startsWith(".")
                    || name.startsWith("-")
                    || name.chars().anyMatch(c -> c < ' ' || c == '/' || c == '\\');
            if (bad || name.getBytes(UTF_8).length > 255) throw new AssertionError("a harmful name");
        }
    }
}
