package org.hollowmere.daemon.drop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.daemon.newsroom.desk.FileNames;

/** What a submission holds. Its content is these files, one after another. */
public record Manifest(List<Entry> files) {
    static final int MAX_FILES = 200;
    static final long MAX_FILE_SIZE = 1L << 40;
    private static final int MAX_NAME_BYTES = 1024;

    /** The name is a stranger's: pass it through {@link FileNames} before showing it or using it. */
    public record Entry(String name, long size, byte[] sha256) {}

    public long size() {
        return files.stream().mapToLong(Entry::size).sum();
    }

    /** In the files' order, and all different. */
    public List<String> harmlessNames() {
        return FileNames.harmless(files.stream().map(Entry::name).toList());
    }

    byte[] toBytes() {
        WireWriter out = new WireWriter().u16(files.size());
        for (Entry file : files) {
            out.blob(file.name.getBytes(UTF_8)).i64(file.size).bytes(file.sha256);
        }
        return out.toBytes();
    }

    static Manifest read(WireReader in) throws Malformed {
        int count = in.u16();
        if (count == 0 || count > MAX_FILES) throw new Malformed("too few or too many files");
        var files = new ArrayList<Entry>();
        while (files.size() < count) {
            byte[] name = in.blob();
            long size = in.i64();
            if (name.length > MAX_NAME_BYTES || size < 0 || size > MAX_FILE_SIZE) throw new Malformed("too large");
            files.add(new Entry(new String(name, UTF_8), size, in.bytes(Sha256.SIZE)));
        }
        return in.end(new Manifest(List.copyOf(files)));
    }
}
