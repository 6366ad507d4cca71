package org.hollowmere.cleaner.formats;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The elements that a Matroska or WebM copy may have, by their ids (RFC 9559). */
final class MatroskaElements {
    /** The header, the segment, its index, its tracks with their colours and projection, its clusters and its tags. */
    private static final Set<Long> HOLDERS = ids(
            "1a45dfa3 18538067 114d9b74 4dbb 1549a966 1654ae6b ae e0 e1 55b0 55d0 7670 1f43b675 a0 1c53bb6b bb b7 1254c367 7373 63c0 67c8");

    /** The names of the format, the writer, a codec and a language; a codec's header; frames; and tags, which are checked elsewhere. */
    private static final Set<Long> TEXT_AND_DATA = ids("4282 4d80 5741 86 22b59c 63a2 a3 a1 45a3 4487");

    /** Room that the writer kept, filled with zeros. */
    private static final long VOID = 0xec;

    /** Beside a frame there may be any bytes. Those of a transparent video are its mask, which its owner is asked about. */
    private static final long BLOCK_ADDITIONS = 0x75a1;

    /** Any other element may be a number, which has no room for more than this. */
    private static final int MAX_NUMBER_BYTES = 8;

    private MatroskaElements() {}

    static void check(Path copy, boolean mayHaveMask) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(copy)))) {
            for (int first = in.read(); first >= 0; first = in.read()) {
                long id = variableLength(first, in);
                long marked = variableLength(in.readUnsignedByte(), in);
                long length = marked - Long.highestOneBit(marked);
                if (HOLDERS.contains(id)) continue;
                boolean known = TEXT_AND_DATA.contains(id) || id == VOID || (id == BLOCK_ADDITIONS && mayHaveMask);
                if (!known && length > MAX_NUMBER_BYTES) throw HeldBack.keeps("0x" + Long.toHexString(id));
                in.skipNBytes(length);
            }
        }
    }

    /** The first byte's leading zeros count the bytes that follow. The result keeps the bit that ends them. */
    private static long variableLength(int first, DataInputStream in) throws IOException {
        long value = first;
        for (int left = Integer.numberOfLeadingZeros(first) - 24; left > 0; left--)
            value = value << 8 | in.readUnsignedByte();
        return value;
    }

    private static Set<Long> ids(String hexadecimal) {
        return Stream.of(hexadecimal.split(" "))
                .map(id -> Long.parseLong(id, 16))
                .collect(Collectors.toUnmodifiableSet());
    }
}
