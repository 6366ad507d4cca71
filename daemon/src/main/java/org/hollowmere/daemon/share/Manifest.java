package org.hollowmere.daemon.share;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** The files of a share, in the order in which they are sent. */
public record Manifest(List<Entry> files) {
    public static final int MAX_FILES = 1_000;
    public static final int MAX_DEPTH = 12;

    public static final int MAX_NAME_BYTES = 900;

    /** So that no sum of lengths overflows. */
    private static final long MAX_LENGTH = 1L << 50;

    private static final int HASH_BYTES = 32;

    /** {@code name} is the sender's text, with a slash after each folder. */
    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    public record Entry(String name, long length, byte[] sha256) {}

    /** It reads every file. */
    static Manifest of(List<Attachment> files) throws IOException {
        var entries = new ArrayList<Entry>();
        for (Attachment file : files) entries.add(new Entry(file.name(), file.length(), file.sha256()));
        return new Manifest(entries);
    }

    static Manifest read(WireReader in) throws Malformed {
        int count = in.u16();
        if (count == 0 || count > MAX_FILES) throw new Malformed("it lists no files, or too many");
        var entries = new ArrayList<Entry>();
        while (entries.size() < count) {
            var entry = new Entry(new String(in.blob(), UTF_8), in.i64(), in.bytes(HASH_BYTES));
            if (entry.length < 0 || entry.length > MAX_LENGTH) throw new Malformed("a file has an impossible length");
            if (!fits(entry.name)) throw new Malformed("a file's name is too long");
            entries.add(entry);
        }
        return in.end(new Manifest(entries));
    }

    public static boolean fits(String name) {
        return name.getBytes(UTF_8).length <= MAX_NAME_BYTES && name.split("/", -1).length <= MAX_DEPTH;
    }

    byte[] toBytes() {
        var out = new WireWriter().u16(files.size());
        files.forEach(
                file -> out.blob(file.name.getBytes(UTF_8)).i64(file.length).bytes(file.sha256));
        return out.toBytes();
    }

    public long length() {
        return lengthBefore(files.size());
    }

    long lengthBefore(int index) {
        return files.stream().limit(index).mapToLong(Entry::length).sum();
    }

    /** A place of its own below {@code folder} for each file, whatever the sender has called them. */
    List<Path> placesIn(Path folder) {
        var places = new Path[files.size()];
        place(IntStream.range(0, files.size()).boxed().toList(), 0, folder, places);
        return List.of(places);
    }

    /** Those files share their first {@code depth} folders. */
    private void place(List<Integer> indices, int depth, Path folder, Path[] places) {
        // A file is a child by itself, even if another has its name.
        record Child(String name, int fileIndex) {}
        var children = new LinkedHashMap<Child, List<Integer>>();
        for (int index : indices) {
            String[] parts = files.get(index).name.split("/", -1);
            children.computeIfAbsent(
                            new Child(parts[depth], depth == parts.length - 1 ? index : -1), _ -> new ArrayList<>())
                    .add(index);
        }
        var names = FileNames.harmless(
                        children.keySet().stream().map(Child::name).toList())
                .iterator();
        children.forEach((child, below) -> {
            Path place = folder.resolve(names.next());
            if (child.fileIndex >= 0) places[child.fileIndex] = place;
            else place(below, depth + 1, place, places);
        });
    }
}
