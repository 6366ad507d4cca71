package org.hollowmere.node.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.text.Problem;

/**
 * The {@link ReaderList} of one name, beside its keys. A name is private if it has that file, or if its key file says so.
 * So losing either, or restoring one from before, never opens the site to everyone.
 *
 * <p>The revocations are also kept in a second file, so that a list from a backup or an export lets nobody back in.
 *
 * <p>Private names that have the same keys are one site, so their lists are read and changed as one.
 */
public record ReaderFile(DataDirectory directory, String name) {
    private static final String SUFFIX = ".readers";
    private static final Duration LOCK_PAUSE = Duration.ofMillis(50);
    private static final int LOCK_TRIES = 200;

    private interface Edit {
        ReaderList make() throws Problem;
    }

    public static String checkReader(String reader) throws Problem {
        if (DataDirectory.isName(reader)) return reader;
        throw new Unsuitable("That is not a usable name for a reader.", DataDirectory.NAME_HINT);
    }

    /** Empty if anyone may reach the site. */
    public Optional<ReaderList> read() throws Problem {
        return isPrivate() ? Optional.of(withOtherNames(readOwn())) : Optional.empty();
    }

    /**
     * Makes the name private if it was not. A reader who is invited already keeps the same invitation.
     *
     * @param mayBeLost whether to begin a new list if the file is missing
     */
    public SiteInvitation invite(String reader, boolean mayBeLost, Crypto crypto) throws Problem {
        var _ = checkReader(reader);
        refuseMailbox();
        Seed keys = directory.siteKeys(name);
        ReaderList list = change(() -> {
            ReaderList old =
                    mayBeLost && Files.notExists(path()) ? newList() : read().orElse(withOtherNames(readRevocations()));
            return old.named(reader).isEmpty()
                    ? old.with(new Readers.Invited(reader, Seed.generate(new SecureRandom())))
                    : old;
        });
        Seed siteSecret = Readers.of(crypto, keys, list.invited()).siteSecret();
        return SiteInvitation.sign(
                crypto, keys, siteSecret, list.named(reader).getFirst().secret());
    }

    public void revoke(String reader) throws Problem {
        var _ = directory.savedKeys(name);
        var _ = change(() -> read().filter(list -> !list.named(reader).isEmpty())
                .orElseThrow(() -> new Unsuitable(
                        name + " has no reader of that name.", "`hollowmere keys readers " + name + "` lists them."))
                .without(reader));
    }

    void merge(ReaderList imported) throws Problem {
        var _ = change(() -> readIfPresent().merge(imported));
    }

    /** Before this name is deleted, since it may be the only one that knows of a revocation. */
    void copyToOtherNames() throws Problem {
        if (Files.exists(path()) && !otherNames().isEmpty()) merge(ReaderList.EMPTY);
    }

    boolean isPrivate() throws Problem {
        return !Files.notExists(path(), LinkOption.NOFOLLOW_LINKS) || isKeyMarked();
    }

    void refuseMailbox() throws Problem {
        if (directory.isMailbox(name)) {
            throw new Unsuitable(name + " is a mailbox, which cannot have invited readers.", "Choose another name.");
        }
    }

    Path path() throws Problem {
        return directory.destinationKeyFile(name).resolveSibling(name + SUFFIX);
    }

    Path revocationsPath() throws Problem {
        return path().resolveSibling(name + ".revoked");
    }

    /** The list has them too, so the site goes on without this copy. */
    private ReaderList readRevocations() throws Problem {
        try {
            return parse(revocationsPath()).onlyRevocations();
        } catch (NoSuchFileException | Malformed _) {
            return ReaderList.EMPTY;
        } catch (IOException e) {
            throw Problem.cannot("read " + revocationsPath(), e, DataDirectory.CHECK_DISK);
        }
    }

    private static ReaderList parse(Path file) throws IOException, Malformed {
        return ReaderList.read(new WireReader(FileFormat.READERS.unwrap(Files.readAllBytes(file))));
    }

    private void write(ReaderList list) throws IOException, Problem {
        PrivateFiles.replace(path(), FileFormat.READERS.wrap(list.toBytes()));
        if (!list.revoked().isEmpty())
            PrivateFiles.replace(
                    revocationsPath(),
                    FileFormat.READERS.wrap(list.onlyRevocations().toBytes()));
    }

    private ReaderList readOwn() throws Problem {
        try {
            return parse(path()).merge(readRevocations());
        } catch (NoSuchFileException _) {
            throw unusable("is missing");
        } catch (Malformed e) {
            throw unusable("is damaged: " + e.getMessage());
        } catch (IOException e) {
            throw Problem.cannot("read " + path(), e, DataDirectory.CHECK_DISK);
        }
    }

    private ReaderList withOtherNames(ReaderList own) throws Problem {
        ReaderList all = own;
        for (ReaderFile other : otherNames()) all = all.merge(other.readOwn());
        return all;
    }

    private List<ReaderFile> otherNames() throws Problem {
        var others = new ArrayList<ReaderFile>();
        if (!directory.hasSoundKeys(name)) return others;
        Seed keys = directory.savedKeys(name);
        for (String other : directory.namesIn("destinations", SUFFIX)) {
            if (!other.equals(name)
                    && directory.hasSoundKeys(other)
                    && directory.savedKeys(other).equals(keys)) others.add(directory.readers(other));
        }
        return others;
    }

    /** Other names' lists may be old, so all their invitations end too. */
    private ReaderList newList() throws Problem {
        ReaderList list = withOtherNames(readRevocations());
        for (String reader : list.names()) list = list.without(reader);
        return list;
    }

    private ReaderList readIfPresent() throws Problem {
        return Files.notExists(path()) ? readRevocations() : read().orElseThrow();
    }

    /** Commands and the router both change the file, and neither may undo the other's revocation. */
    private ReaderList change(Edit edit) throws Problem {
        try (Closeable _ = lock()) {
            ReaderList next = withOtherNames(edit.make());
            if (next.isTooLong()) {
                throw new Unsuitable(
                        "A site can have %d readers at a time, and %d in all."
                                .formatted(Readers.MAX, ReaderList.MAX_INVITATIONS),
                        "Nothing was changed. Revoke one, or let several people share an invitation.");
            }
            write(next);
            for (ReaderFile other : otherNames()) other.write(next);
            if (!isKeyMarked()) {
                byte[] marked = FileFormat.PRIVATE_SITE_KEY.wrap(
                        directory.savedKeys(name).reveal());
                PrivateFiles.replace(directory.destinationKeyFile(name).toRealPath(), marked);
            }
            return next;
        } catch (IOException e) {
            throw Problem.cannot("write " + path(), e, DataDirectory.CHECK_DISK);
        }
    }

    private Closeable lock() throws IOException {
        for (int tries = 0; tries < LOCK_TRIES; tries++) {
            Optional<Closeable> lock = LockFile.tryLock(directory.root().resolve("readers.lock"));
            if (lock.isPresent()) return lock.get();
            LockSupport.parkNanos(LOCK_PAUSE.toNanos());
        }
        throw new IOException("another command is changing it");
    }

    private boolean isKeyMarked() throws Problem {
        Path file = directory.destinationKeyFile(name);
        try {
            return FileFormat.PRIVATE_SITE_KEY.isHeadingOf(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw Problem.cannot("use the key file " + file, e, DataDirectory.CHECK_DISK);
        }
    }

    private Problem unusable(String why) throws Problem {
        return new Problem(
                "The list of readers of " + name + ", " + path() + ", " + why
                        + ". The site cannot be opened without it.",
                "Restore it, or move it away and use `hollowmere keys import`. `hollowmere keys invite --new-list` starts again with no readers.");
    }

    /** The request is at fault, and not the disk. */
    public static final class Unsuitable extends Problem {
        private static final long serialVersionUID = 1;

        Unsuitable(String what, String hint) {
            super(what, hint);
        }
    }
}
