package org.hollowmere.newsroom.attachment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.rpc.Download;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** Reads one of a letter's files straight from the hosts, for a source, who keeps nothing on a disk. */
public final class RemoteAttachment {
    private final FilesLink files;
    private final long end;
    private long position;

    /** The hosts that have said that they do not have what comes next. */
    private final Set<Address> lacking = new HashSet<>();

    private RemoteAttachment(Letter letter, int index) {
        files = requireNonNull(letter.files());
        position = letter.offsetOf(index);
        end = letter.offsetOf(index + 1);
    }

    /**
     * Hosts are tried in turn for as long as one of them gives more. Unless it returns true, {@code out} has only a part.
     *
     * @return false if every host has said that it does not have the file
     * @throws IOException if {@code out} fails
     */
    public static boolean copy(HostGroup hosts, Letter letter, int index, OutputStream out)
            throws Problem, IOException {
        var file = new RemoteAttachment(letter, index);
        if (file.position == file.end) return true;
        try {
            if (new Download(hosts).run(host -> file.tryAt(host, hosts.newsroom(), out), () -> file.position))
                return true;
            if (file.lacking.containsAll(hosts.client().hosts())) return false;
            throw Text.problem("file_not_fetched");
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    private void tryAt(HostClient host, NewsroomId newsroom, OutputStream out) throws IOException {
        try {
            copyFrom(host, newsroom, out);
        } catch (HostClient.Absent absent) {
            lacking.add(host.address());
            throw absent;
        }
    }

    private void copyFrom(HostClient host, NewsroomId newsroom, OutputStream out) throws IOException {
        Item item = host.getItem(files.item(newsroom));
        host.getChunks(
                item,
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
                        lacking.clear();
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
