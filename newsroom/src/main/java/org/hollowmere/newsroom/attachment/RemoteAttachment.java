package org.hollowmere.newsroom.attachment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.rpc.Download;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;

/** Reads one of a letter's files straight from the hosts, for a source, who keeps nothing on a disk. */
public final class RemoteAttachment {
    private final FilesLink files;
    private final long end;
    private long position;

    private RemoteAttachment(Letter letter, int index) {
        files = requireNonNull(letter.files());
        position = letter.offsetOf(index);
        end = letter.offsetOf(index + 1);
    }

    /**
     * Hosts are tried in turn for as long as one of them gives more. After a failure {@code out} has only a part.
     *
     * @throws IOException if {@code out} fails
     */
    public static void copy(HostGroup hosts, Letter letter, int index, OutputStream out) throws Problem, IOException {
        var file = new RemoteAttachment(letter, index);
        if (file.position == file.end) return;
        try {
            if (!new Download(hosts).run(host -> file.copyFrom(host, hosts.newsroom(), out), () -> file.position))
                throw Text.problem("file_not_fetched");
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private void copyFrom(HostClient host, NewsroomId newsroom, OutputStream out) throws IOException {
        var found = new ArrayList<Item>();
        host.getItems(List.of(files.item(newsroom)), (_, answer) -> found.add(answer.item()));
        if (found.isEmpty()) throw new IOException("the host does not have the files");
        host.getChunks(
                found.getFirst(),
                (int) (position / Manifest.CHUNK),
                (int) Math.ceilDiv(end, Manifest.CHUNK),
                (index, ciphertext) -> {
                    try {
                        byte[] chunk = files.key().open(index, ciphertext);
                        int start = (int) (position - (long) index * Manifest.CHUNK);
                        int count = (int) Math.min(Manifest.CHUNK - start, end - position);
                        if (start + count > chunk.length) throw new Malformed("it is shorter than its letter says");
                        write(out, chunk, start, count);
                        position += count;
                    } catch (Malformed e) {
                        throw new IOException("the attachment is damaged", e);
                    }
                });
    }

    /** Unchecked, so that it is not taken for a host's failure. */
    private static void write(OutputStream out, byte[] bytes, int start, int count) {
        try {
            out.write(bytes, start, count);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
