package org.hollowmere.daemon.share;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.share.Channel.Broken;
import org.hollowmere.daemon.share.ShareMessage.Signal;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The receiving end of a share. Until all has been checked, it writes only in a folder of its own inside the user's. */
public final class Fetcher implements Closeable {
    private static final String FILES = "files";
    private static final String CLAIM = "claim";

    /** Marks that the files are whole, so that any which are missing have been moved out. */
    private static final String CHECKED = "checked";

    /** How long it keeps trying, by how far it has come. */
    record Patience(Duration atFirst, Duration onceBegun, Duration onceSaved, Duration pause) {
        /** A sender that restarts must read its files again. */
        static final Patience USUAL = new Patience(
                Duration.ofSeconds(45), Duration.ofMinutes(15), Duration.ofSeconds(30), Duration.ofSeconds(1));
    }

    @FunctionalInterface
    interface Dialler {
        Channel dial() throws Broken, Problem;
    }

    private final ShareLink link;
    private final Path target;
    private final WorkFolder folder;
    private final Progress progress;
    private final byte[] claim;
    private final List<Path> saved = new ArrayList<>();
    private @Nullable Download download;
    private final boolean isFirstRun;
    private BooleanSupplier mayHaveClaimed = () -> false;
    private long heardAtNanos;
    private boolean hasAnswered;
    private boolean isWaiting;

    /** It makes {@code target} if need be. */
    public Fetcher(ShareLink link, Path target, Progress progress) throws Problem {
        this.link = link;
        this.target = target;
        this.progress = progress;
        try {
            folder = WorkFolder.open(target.resolve("unfinished-" + link.name()));
            isFirstRun = folder.read(CLAIM).isEmpty();
            claim = folder.secret(CLAIM, ShareMessage.CLAIM_BYTES);
        } catch (IOException e) {
            throw diskProblem(e);
        }
    }

    /** Returns what it has put in the user's folder. */
    public List<Path> fetch(BootstrapOptions joining, Consent smallNetwork) throws Problem, InterruptedException {
        try (ClientRouter router = ClientRouter.start(joining, folder.savedPeers())) {
            ShareDestination destination = ShareDestination.open(router, Seed.generate(new SecureRandom()), null);
            folder.keepPeersOf(router);
            if (router.isTooSmallToHideIn()) smallNetwork.require();
            mayHaveClaimed = destination::mayHaveBeenHeard;
            return fetch(() -> destination.connect(link.address()), Patience.USUAL);
        } catch (IOException e) {
            throw diskProblem(e);
        }
    }

    @Override
    public void close() throws IOException {
        if (download != null) download.close();
        // The claim must stay if the sender may have recorded it.
        if (isFirstRun && !hasBegun() && !mayHaveClaimed.getAsBoolean()) folder.closeAndDelete();
        folder.close();
    }

    List<Path> fetch(Dialler dialler, Patience patience) throws Problem, IOException, InterruptedException {
        if (isChecked()) moveOut();
        heardAtNanos = System.nanoTime();
        while (true) {
            try (Channel channel = dialler.dial()) {
                if (converse(channel)) break;
            } catch (Broken _) {
                // The claim stays, since without it nobody could end a share that is still waiting.
                if (!keepsTrying(patience)) return saved;
                Thread.sleep(patience.pause());
            } catch (Malformed e) {
                throw new Problem(
                        "The sender's program is faulty or hostile: " + e.getMessage() + ". Nothing was saved.",
                        "Ask for another link.");
            }
        }
        folder.closeAndDelete();
        return saved;
    }

    /** False if it must ask again. */
    private boolean converse(Channel channel) throws Broken, Malformed, Problem, IOException {
        channel.send(new ShareMessage.Hello(link.secret(), claim));
        Manifest manifest = receiveManifest(channel);
        if (!isChecked()) {
            if (download == null) download = begin(manifest);
            if (!receiveAll(channel, download)) return false;
            folder.write(CHECKED, new byte[0]);
            moveOut();
        }
        heardAtNanos = System.nanoTime();
        channel.send(Signal.DONE);
        // Any answer will do: the files are saved.
        try {
            channel.receive();
        } catch (Malformed _) {
            // As above.
        }
        return true;
    }

    private Manifest receiveManifest(Channel channel) throws Broken, Malformed, Problem {
        var entries = new ArrayList<Manifest.Entry>();
        while (receive(channel) instanceof ShareMessage.Files(Manifest piece, boolean isLast)) {
            entries.addAll(piece.files());
            hasAnswered = true;
            if (!isChecked()) heardAtNanos = System.nanoTime();
            if (entries.size() > Manifest.MAX_FILES) throw new Malformed("it lists too many files");
            if (isLast) return new Manifest(entries);
        }
        throw new Malformed("it listed no files");
    }

    private Download begin(Manifest manifest) throws IOException, Malformed, Problem {
        progress.onNote("Files: " + manifest.files().size() + ", with " + Text.size(manifest.length()) + " in all.");
        var begun = new Download(manifest, folder.resolve(FILES));
        long missing = begun.total() - begun.bytes();
        FileStore disk = Files.getFileStore(target);
        long free = disk.getUsableSpace();
        // A ramfs, and some disks in FUSE, report no size.
        if (missing > free && disk.getTotalSpace() > 0) {
            begun.close();
            throw new Problem(
                    "That needs " + Text.size(missing) + " more, and " + target + " has " + Text.size(free) + " free.",
                    "Make room, or move that folder with all that is in it to a larger disk. Then run this again.");
        }
        tellChangedNames(manifest);
        if (begun.bytes() > 0) progress.onNote("Going on from " + Text.size(begun.bytes()) + ".");
        heardAtNanos = System.nanoTime();
        return begun;
    }

    private void tellChangedNames(Manifest manifest) {
        Iterator<Path> places = manifest.placesIn(Path.of("")).iterator();
        for (Manifest.Entry file : manifest.files()) {
            String place = places.next().toString();
            if (!place.equals(file.name()))
                progress.onNote(
                        "“" + Text.firstLine(file.name(), Manifest.MAX_NAME_BYTES) + "” becomes “" + place + "”.");
        }
    }

    private boolean receiveAll(Channel channel, Download files) throws Broken, Malformed, Problem, IOException {
        if (!files.isComplete()) channel.send(files.place());
        while (!files.isComplete()) {
            if (!(receive(channel) instanceof ShareMessage.Data(byte[] bytes))) throw new Malformed("it sent no data");
            heardAtNanos = System.nanoTime();
            isWaiting = false;
            if (!files.write(bytes) && !files.isComplete()) return false;
            progress.onBytes(files.bytes(), files.total());
        }
        return true;
    }

    private ShareMessage receive(Channel channel) throws Broken, Malformed, Problem {
        ShareMessage message = channel.receive();
        if (message == Signal.TAKEN) {
            if (!hasBegun()) folder.closeAndDelete();
            throw new Problem(
                    "This link has been used already, and works only once.",
                    "If that was you, run this again with the same --to. If not, tell the sender that someone else has the link.");
        }
        if (message == Signal.CHANGED && isChecked()) throw new Broken();
        if (message == Signal.CHANGED)
            throw new Problem(
                    "The sender's files have changed, or cannot be read.", "Ask the sender to share them again.");
        return message;
    }

    /** False if it is done all the same. */
    private boolean keepsTrying(Patience patience) throws Problem {
        Duration limit = isChecked()
                ? patience.onceSaved()
                : hasAnswered || hasBegun() ? patience.onceBegun() : patience.atFirst();
        long now = System.nanoTime();
        if (!isWaiting && !isChecked()) {
            progress.onNote("Waiting for the sender...");
            if (hasAnswered) heardAtNanos = now; // The silence so far may have been this program's, if it was stopped.
        }
        isWaiting = true;
        if (Duration.ofNanos(now - heardAtNanos).compareTo(limit) < 0) return true;
        if (!isChecked()) {
            throw new Problem(
                    "The sender does not answer. Their `hollowmere share` is not running, or the link has been used.",
                    "When it is running, run this again with the same --to, and it goes on where it stopped.");
        }
        progress.onNote(
                "The sender may not have heard that the files have arrived. If their share is still waiting, run this again."
                        + " Otherwise delete " + folder.resolve("") + ".");
        return false;
    }

    private boolean hasBegun() {
        return Files.exists(folder.resolve(FILES));
    }

    private boolean isChecked() {
        return Files.exists(folder.resolve(CHECKED));
    }

    private void moveOut() throws IOException {
        if (!hasBegun()) return;
        try (Stream<Path> entries = Files.list(folder.resolve(FILES))) {
            for (Path entry : entries.sorted().toList()) saved.add(moveUnderFreeName(entry));
        }
        PrivateFiles.syncName(target.resolve(FILES));
    }

    private Path moveUnderFreeName(Path entry) throws IOException {
        for (int number = 1; ; number++) {
            Path place = target.resolve((number == 1 ? "" : number + "-") + entry.getFileName());
            try {
                moveUnlessTaken(entry, place);
                return place;
            } catch (FileAlreadyExistsException _) {
                // The next number may be free.
            }
        }
    }

    /** A rename would replace a file that appears after Java has looked, and a link cannot. */
    private static void moveUnlessTaken(Path entry, Path place) throws IOException {
        try {
            // An earlier run may have been killed between the two steps.
            if (!Files.isRegularFile(place, LinkOption.NOFOLLOW_LINKS) || !Files.isSameFile(place, entry))
                Files.createLink(place, entry);
        } catch (IOException | UnsupportedOperationException _) {
            Files.move(entry, place); // It is a folder, the name is taken, or this disk has no links.
            return;
        }
        PrivateFiles.syncName(place);
        Files.delete(entry);
    }

    private Problem diskProblem(IOException failure) {
        return Problem.cannot(
                "write in " + target, failure, "Check that the folder is yours and has room. Then run this again.");
    }
}
