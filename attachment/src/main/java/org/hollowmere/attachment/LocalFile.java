package org.hollowmere.attachment;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** A file on this computer, as it was when it was named to a command. */
public record LocalFile(Path path, long length, FileTime modified) implements Attachment {
    public static LocalFile of(Path path) throws Problem {
        try {
            BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
            if (!file.isRegularFile() || !Files.isReadable(path)) throw Text.problem("not_a_file", path);
            return new LocalFile(path, file.size(), file.lastModifiedTime());
        } catch (IOException _) {
            throw Text.problem("not_a_file", path);
        }
    }

    @Override
    public String name() {
        return String.valueOf(path.getFileName());
    }

    /** Reading its end fails if it has been written to meanwhile, since what was read may then be of two versions. */
    public InputStream open() throws IOException {
        return new FilterInputStream(Files.newInputStream(path)) {
            @Override
            public int read() throws IOException {
                return checked(super.read());
            }

            @Override
            public int read(byte[] bytes, int offset, int count) throws IOException {
                return checked(super.read(bytes, offset, count));
            }

            private int checked(int result) throws IOException {
                if (result < 0 && !Files.getLastModifiedTime(path).equals(modified)) throw new FileChanged();
                return result;
            }
        };
    }

    @Override
    public byte[] read(long offset, int count) throws IOException {
        try (var channel = FileChannel.open(path)) {
            var bytes = ByteBuffer.allocate(count);
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, offset + bytes.position()) < 0) throw new FileChanged();
            }
            if (channel.size() != length) throw new FileChanged();
            return bytes.array();
        }
    }
}
