package org.hollowmere.newsroom.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.host.KeyFiles;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** The files of an administrator's folder. */
public record Folder(Path path) {
    private static final String ROOT_KEY = "root.key";

    /** It is made first and becomes the root key last, so it marks a folder whose files nobody has been given. */
    private static final String UNFINISHED = ROOT_KEY + ".draft";

    @FunctionalInterface
    public interface Step {
        void run() throws Problem;
    }

    public Path roster() {
        return path.resolve("roster");
    }

    public Path invitation() {
        return path.resolve("invitation");
    }

    public Path qrCode() {
        return path.resolve("invitation.svg");
    }

    public Path page() {
        return path.resolve("tips.html");
    }

    public Path hostKey(int number) {
        return KeyFiles.of(path, number);
    }

    /** Where this host's key is, for a person. */
    public String describeKey(Seating host, HostedStore.KeyParser parser) {
        Path file = hostKey(host.number());
        try {
            if (parser.parse(Files.readString(file, ISO_8859_1)).address().equals(host.host())) return file.toString();
        } catch (NoSuchFileException _) {
            // Keys need not stay in the folder.
        } catch (IOException | Malformed _) {
            return file + ", which is damaged";
        }
        return "its key is kept elsewhere";
    }

    /** Refuses at once if another command is changing the folder. */
    public void whileLocked(Step step) throws Problem {
        try (Closeable _ = LockFile.tryLock(path.resolve("lock"))
                .orElseThrow(() ->
                        new Problem("Another command is changing " + path + ".", "Nothing was changed. Try again."))) {
            step.run();
        } catch (IOException e) {
            throw cannotUse(e);
        }
    }

    void create(Seed root, Step otherFiles) throws Problem {
        try {
            PrivateFiles.createDirectories(path);
        } catch (IOException e) {
            throw cannotUse(e);
        }
        whileLocked(() -> {
            if (Files.exists(path.resolve(ROOT_KEY)))
                throw new Problem("There is a newsroom in " + path + " already.", "Choose another --dir.");
            try {
                checkRootKeyNotMissing();
                Path draft = path.resolve(UNFINISHED);
                if (Files.notExists(draft)) PrivateFiles.createAnywhere(draft, new byte[0]);
                otherFiles.run();
                Files.write(draft, FileFormat.ROOT_KEY.wrap(root.reveal()));
                Platform.current().disk().publish(draft, path.resolve(ROOT_KEY));
            } catch (IOException e) {
                throw cannotUse(e);
            }
        });
    }

    Seed readRootKey() throws Problem {
        try {
            checkRootKeyNotMissing();
            byte[] key = FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(path.resolve(ROOT_KEY)));
            return Encoding.whole(key, in -> new Seed(in.bytes(Seed.SIZE)));
        } catch (IOException e) {
            throw cannotUse(e);
        } catch (Malformed e) {
            throw wrongRootKey(e.getMessage());
        }
    }

    void checkSigned(Seed root, NewsroomId newsroom) throws Problem {
        if (!newsroom.equals(NewsroomId.of(root))) throw wrongRootKey("it did not sign the roster");
    }

    int lastHostNumber() throws Problem {
        try {
            return KeyFiles.lastNumberIn(path);
        } catch (IOException e) {
            throw cannotUse(e);
        }
    }

    /** Of one that has never started, and so is of today's form. Another host's key of the same number is left. */
    void deleteHostKey(Seating host) throws Problem {
        Path file = hostKey(host.number());
        try {
            if (describeKey(host, SeatKey::parse).equals(file.toString())) PrivateFiles.delete(file);
        } catch (IOException e) {
            throw cannotUse(e);
        }
    }

    void writeHostKey(int number, SeatKey key) throws Problem {
        write(hostKey(number), key.revealText() + "\n");
    }

    void write(Path file, String text) throws Problem {
        try {
            PrivateFiles.replace(file, text.getBytes(UTF_8));
        } catch (IOException e) {
            throw cannotUse(e);
        }
    }

    Problem cannotUse(IOException cause) {
        return Problem.cannot(
                "use the newsroom's folder " + path,
                cause,
                "Check --dir, or make one with `hollowmere newsroom init`.");
    }

    private Problem wrongRootKey(@Nullable String why) {
        return new Problem("The root key in " + path + " is wrong: " + why + ".", "Restore it from a backup.");
    }

    /** People keep the root key apart, and a new newsroom must not be made over the hosts' keys. */
    private void checkRootKeyNotMissing() throws IOException, Problem {
        if (!Files.isDirectory(path) || Files.exists(path.resolve(ROOT_KEY)) || Files.exists(path.resolve(UNFINISHED)))
            return;
        try (var files = Files.newDirectoryStream(path, "{roster,host-[0-9]*.*}")) {
            if (!files.iterator().hasNext()) return;
        }
        throw new Problem(
                path + " has a newsroom's files, but " + ROOT_KEY + " is missing.",
                "Put that file back, or restore it from a backup. For a new newsroom, choose another --dir.");
    }
}
