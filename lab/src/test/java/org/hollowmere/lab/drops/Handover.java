package org.hollowmere.lab.drops;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.hollowmere.lab.machine.SimDisk;

/** What one release leaves of a story for another to end: its machines' disks, and some texts. It is kept as a ZIP file. */
final class Handover {
    private final Map<String, byte[]> entries = new TreeMap<>();

    static Handover read(InputStream in) throws IOException {
        var handover = new Handover();
        try (var zip = new ZipInputStream(in)) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; )
                handover.entries.put(entry.getName(), zip.readAllBytes());
        }
        return handover;
    }

    void write(Path file) throws IOException {
        try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
            for (var entry : entries.entrySet()) {
                zip.putNextEntry(new ZipEntry(entry.getKey()));
                zip.write(entry.getValue());
            }
        }
    }

    void put(String name, Object value) {
        entries.put(name, value.toString().getBytes(StandardCharsets.UTF_8));
    }

    String text(String name) {
        return new String(requireNonNull(entries.get(name), name), StandardCharsets.UTF_8);
    }

    long number(String name) {
        return Long.parseLong(text(name));
    }

    void putDisk(String name, SimDisk disk) throws IOException {
        disk.image()
                .files()
                .forEach((file, bytes) -> entries.put(name + "/" + disk.folder().relativize(file), bytes));
    }

    void restoreDisk(String name, SimDisk disk) throws IOException {
        var files = new TreeMap<Path, byte[]>();
        entries.forEach((path, bytes) -> {
            if (path.startsWith(name + "/")) files.put(disk.folder().resolve(path.substring(name.length() + 1)), bytes);
        });
        disk.restore(new SimDisk.Image(files));
    }
}
