package org.hollowmere.daemon.share;

import java.io.Closeable;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.share.Channel.Broken;
import org.hollowmere.daemon.share.ShareMessage.Signal;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a share. Its link follows from a secret on the disk and from the manifest, so the same files get the same
 * link until they have been fetched, and no link ever gives other files.
 */
public final class Offer implements Closeable {
    /** As in a byte stream: short enough for a slow line to carry within a message's deadline. */
    private static final int DATA_BYTES = 16 << 10;

    private final WorkFolder folder;
    private final List<Attachment> files;
    private final Manifest manifest;
    private final Seed keys;
    private final ShareLink link;
    private final boolean isResumed;

    /** The receiver's newest stream, until it is served. */
    private final BlockingQueue<Channel> waiting = new ArrayBlockingQueue<>(1);

    private volatile byte @Nullable [] claim;
    private @Nullable Channel newest;

    private Offer(WorkFolder folder, List<Attachment> files, Manifest manifest) throws IOException {
        this.folder = folder;
        this.files = files;
        this.manifest = manifest;
        Crypto crypto = new SodiumCrypto();
        byte[] secret = crypto.hmac(folder.secret(KeptShare.SECRET, Crypto.KEY), manifest.toBytes());
        keys = new Seed(crypto.hmac(secret, Bytes.ascii("address")));
        link = new ShareLink(
                keys.address(crypto), Arrays.copyOf(crypto.hmac(secret, Bytes.ascii("link")), ShareLink.SECRET_BYTES));
        // The file is empty until the link is claimed.
        Optional<byte[]> kept = folder.read(link.name());
        isResumed = kept.isPresent();
        claim = kept.filter(bytes -> bytes.length > 0).orElse(null);
    }

    /** Reads every file. */
    public static Offer open(KeptShare kept, List<Attachment> files) throws Problem {
        Manifest manifest;
        try {
            manifest = Manifest.of(files);
        } catch (IOException e) {
            throw FileChanged.problemOf(e);
        }
        try {
            return new Offer(kept.open(), files, manifest);
        } catch (IOException e) {
            throw KeptShare.diskProblem(e);
        }
    }

    public Manifest manifest() {
        return manifest;
    }

    /** Whether an earlier run has given out this link. */
    public boolean isResumed() {
        return isResumed;
    }

    /** Hands over the link once it works, and returns when everything has been fetched. */
    public void serve(BootstrapOptions joining, Consent smallNetwork, Consumer<ShareLink> onOnline, Progress progress)
            throws Problem, InterruptedException {
        try (ClientRouter router = ClientRouter.startToPublish(joining, folder.savedPeers())) {
            // Unpublished, so that nobody sees it online while the question is open.
            ShareDestination joined = ShareDestination.open(router, Seed.generate(new SecureRandom()), null);
            folder.keepPeersOf(router);
            if (router.isTooSmallToHideIn()) smallNetwork.require();
            joined.close();
            ShareDestination.open(router, keys, this::admit);
            if (!isResumed) folder.write(link.name(), new byte[0]);
            onOnline.accept(link);
            serveAdmitted(router::isRunning, progress);
        } catch (IOException e) {
            throw KeptShare.diskProblem(e);
        }
    }

    @Override
    public void close() throws IOException {
        folder.close();
    }

    ShareLink link() {
        return link;
    }

    /** Takes a new stream, given its first message. It does not block. */
    synchronized boolean admit(Channel channel, byte[] first) {
        try {
            if (!(ShareMessage.read(first) instanceof ShareMessage.Hello hello)
                    || !MessageDigest.isEqual(hello.secret(), link.secret())) return false;
            if (claim == null) claim = hello.claim();
            if (!MessageDigest.isEqual(hello.claim(), claim)) {
                channel.send(Signal.TAKEN); // Nothing acknowledges its greeting, so the stream ends within a minute.
                return true;
            }
        } catch (Malformed | Broken _) {
            return false;
        }
        if (newest != null) newest.close();
        newest = channel;
        waiting.clear();
        return waiting.add(channel);
    }

    void serveAdmitted(BooleanSupplier isOnline, Progress progress) throws Problem, IOException, InterruptedException {
        while (isOnline.getAsBoolean()) {
            try (Channel channel = waiting.poll(1, TimeUnit.SECONDS)) {
                if (channel == null) continue;
                serve(channel, progress);
                return;
            } catch (Broken | Malformed _) {
                progress.onNote("The transfer was interrupted. Waiting for the receiver to go on.");
            }
        }
        throw Text.problem("router_stopped");
    }

    private void serve(Channel channel, Progress progress) throws Broken, Malformed, Problem, IOException {
        if (!(channel.receive() instanceof ShareMessage.Hello hello)) throw new Malformed("no greeting");
        // Before anything is sent, or a restart would let a second person in.
        folder.write(link.name(), hello.claim());
        // No byte of an empty file is asked for, so nothing else would notice that it has been written since.
        for (Attachment file : files) {
            if (file.length() == 0) read(file, 0, channel);
        }
        for (ShareMessage piece : ShareMessage.Files.inPieces(manifest)) channel.send(piece);
        ShareMessage request = channel.receive();
        if (request instanceof ShareMessage.Fetch fetch) {
            send(fetch, channel, progress);
            request = channel.receive();
        }
        if (request != Signal.DONE) throw new Malformed("an unexpected request");
        folder.delete(KeptShare.SECRET);
        folder.closeAndDelete();
        try {
            channel.send(Signal.DONE);
            channel.flush();
        } catch (Broken _) {
            // The receiver has its files, and stops asking after a while.
        }
    }

    private void send(ShareMessage.Fetch from, Channel channel, Progress progress) throws Broken, Malformed, Problem {
        if (from.index() >= files.size()
                || from.offset() < 0
                || from.offset() > files.get(from.index()).length()) throw new Malformed("no such place");
        long total = manifest.length();
        for (int index = from.index(); index < files.size(); index++) {
            long before = manifest.lengthBefore(index);
            for (long at = index == from.index() ? from.offset() : 0;
                    at < files.get(index).length(); ) {
                byte[] block = read(files.get(index), at, channel);
                for (int start = 0; start < block.length; start += DATA_BYTES)
                    channel.send(new ShareMessage.Data(
                            Arrays.copyOfRange(block, start, Math.min(block.length, start + DATA_BYTES))));
                at += block.length;
                progress.onBytes(before + at, total);
            }
        }
    }

    private static byte[] read(Attachment file, long at, Channel channel) throws Broken, Problem {
        try {
            return file.read(
                    at, (int) Math.min(Attachment.READ_BYTES - at % Attachment.READ_BYTES, file.length() - at));
        } catch (IOException e) {
            channel.send(Signal.CHANGED);
            channel.flush();
            throw Problem.cannot(
                    "go on sharing " + Text.printable(file.name()),
                    e,
                    "Share it again, and hand over the link that you then get.");
        }
    }
}
