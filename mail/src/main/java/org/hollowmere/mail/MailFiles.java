package org.hollowmere.mail;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.Placement.Unsuitable;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.mail.file.FileConverter;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.ScratchSpace;
import org.hollowmere.mail.file.SnapshotWitness.Memories;
import org.hollowmere.mail.file.SpoolingStorage;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.Move;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What the data directory says of each mailbox: it has a mail file, or a token, or both while it moves to its hosts. The
 * methods wait for the disk, and each name is for one thread at a time.
 */
final class MailFiles {
    /** The {@link #stamp} of a mailbox whose file is missing. */
    static final String NO_FILE = "";

    /** With the time that a router takes to start, it leaves room within the 45 s of promise 4. */
    private static final Duration SPOOL_AFTER = Duration.ofSeconds(20);

    /** @param token null for one copy */
    record Plan(String name, Seed keys, @Nullable Token token, boolean salvages, boolean publishes) {}

    private final DataDirectory directory;
    private final long quotaBytes;
    private final FileConverter converter;

    /** The mailboxes whose file has been there since the router started. */
    private final Set<String> hadAFile = ConcurrentHashMap.newKeySet();

    /** Those whose token the disk has refused, each with that token. */
    private final Map<String, Plan> unsaved = new ConcurrentHashMap<>();

    /** One for all runs of a mailbox with one copy, since a connection's rows may outlast its run. */
    private final Map<String, ScratchSpace> indexSpaces = new ConcurrentHashMap<>();

    private final Consumer<String> onUnsaved;

    /** @param onUnsaved is told, on any thread, of a name that needs {@link #saveAgain} */
    MailFiles(DataDirectory directory, long quotaBytes, FileConverter converter, Consumer<String> onUnsaved) {
        this.converter = converter;
        this.onUnsaved = onUnsaved;
        this.directory = directory;
        this.quotaBytes = quotaBytes;
    }

    boolean exists(String name) throws Problem {
        return directory.isMailbox(name) || isLost(name);
    }

    /** It makes nothing but the keys. */
    Plan plan(String name, Placement wanted) throws Problem, Unsuitable {
        if (wanted instanceof Placement.Publishing(Placement where, boolean publishes)) {
            Plan plan = plan(name, where);
            if (!publishes && plan.token == null)
                throw new Unsuitable("A mailbox must publish, unless it has \"hosts\" and so a drop.");
            return new Plan(name, plan.keys, plan.token, plan.salvages, publishes);
        }
        boolean salvages = wanted instanceof Placement.Salvage;
        if ((wanted instanceof Placement.AsBefore || salvages) && !exists(name)) {
            throw new Unsuitable(
                    "A new mailbox must say where its mail is kept. Give it \"hosts\", a token from the operator of a group of mail hosts."
                            + " Or give it \"one_copy\": true, and its mail is lost with this disk.");
        }
        Token token = wanted instanceof Placement.Hosts(Token given) ? renewed(name, given) : savedToken(name);
        if (wanted instanceof Placement.OneCopy && token != null) throw cannotMove();
        return new Plan(
                name,
                directory.destinationKeys(name),
                token,
                salvages,
                token == null || Files.notExists(unpublishedMark(name)));
    }

    ScratchSpace indexSpaceOf(Plan plan) throws Problem {
        return plan.token == null ? indexSpaceBeside(plan.name) : ScratchSpace.in(directory.root());
    }

    private ScratchSpace indexSpaceBeside(String name) throws Problem {
        Path file = directory.mailFile(name);
        return indexSpaces.computeIfAbsent(name, _ -> ScratchSpace.beside(file));
    }

    FileMail openOneCopy(Plan plan) throws Problem, StorageFailure {
        return new FileMail(openWithSpool(plan), converter);
    }

    private Storage openWithSpool(Plan plan) throws Problem, StorageFailure {
        Path file = directory.mailFile(plan.name());
        Memories memories = memoriesOf(plan);
        if (plan.salvages()) salvageSpoolIfDamaged(file, memories);
        if (Files.notExists(file)) return SpoolingStorage.withLeftSpool(file, memories, openOrSalvage(plan));
        return SpoolingStorage.open(file, quotaBytes, memories, SPOOL_AFTER, () -> {
            try {
                return openOrSalvage(plan);
            } catch (Problem e) {
                throw new StorageFailure(Kind.DISK_FULL, String.valueOf(e.getMessage()), e.hint());
            }
        });
    }

    private OneCopyStorage openOrSalvage(Plan plan) throws Problem, StorageFailure {
        try {
            return openFile(plan);
        } catch (StorageFailure e) {
            Path file = directory.mailFile(plan.name());
            if (!plan.salvages() || !OneCopyStorage.offersSalvage(e)) throw e;
            converter.salvageFile(file);
            return openFile(plan);
        }
    }

    private static void salvageSpoolIfDamaged(Path file, Memories memories) throws StorageFailure {
        Path spool = SpoolingStorage.spoolOf(file);
        try {
            if (Files.exists(spool))
                SpoolingStorage.openSpool(file, 0, memories).close();
        } catch (StorageFailure e) {
            if (!OneCopyStorage.offersSalvage(e)) throw e;
            OneCopyStorage.salvage(spool);
        }
    }

    /** Other users can list the folder's name, and must learn nothing from it. */
    private Memories memoriesOf(Plan plan) throws Problem {
        byte[] path = directory
                .mailFile(plan.name())
                .toAbsolutePath()
                .normalize()
                .toString()
                .getBytes(StandardCharsets.UTF_8);
        String folder = "hollowmere-"
                + HexFormat.of().formatHex(Suite.derive(plan.keys().reveal(), "mail memory", path), 0, 16);
        Path spool = SpoolingStorage.spoolOf(directory.mailFile(plan.name()));
        return file -> Platform.current().bootMemory(folder, file.equals(spool) ? "1" : "0");
    }

    private OneCopyStorage openFile(Plan plan) throws Problem, StorageFailure {
        String name = plan.name();
        Path file = directory.mailFile(name);
        boolean isLost = isLost(name);
        // Such a file is probably being replaced by a backup, which would take the place of all that a new one had
        // confirmed. After a restart promise 4 forbids waiting for that.
        if (isLost && hadAFile.contains(name)) {
            throw lostFile(name, "Put a backup in its place. To start empty, restart the router and open the mailbox.");
        }
        if (Files.exists(file)) hadAFile.add(name);
        converter.convertFile(file);
        OneCopyStorage storage =
                OneCopyStorage.open(file, quotaBytes, isLost, indexSpaceBeside(name), memoriesOf(plan));
        hadAFile.add(name);
        try {
            if (Files.notExists(directory.hostsFile(name))) directory.markMailbox(name, true);
        } catch (IOException e) {
            LoggerFactory.getLogger("mail")
                    .debug("Cannot mark a mailbox: {}", e.getMessage()); // Mail must be readable on a full disk.
        }
        return storage;
    }

    /** The token is saved only once its hosts have answered, so an {@code open} that fails leaves nothing. */
    MailStorage openHosted(Plan plan, Token token, RpcTransport transport, Runnable hangUp)
            throws Problem, StorageFailure {
        String name = plan.name();
        var hosted = new HostedMail(transport, hangUp, plan.keys(), token, converter, newer -> trySave(plan, newer));
        Path file = directory.mailFile(name);
        try {
            if (!plan.publishes() && Files.exists(directory.hostsFile(name))) markUnpublished(name);

            if (Files.exists(file) || Files.exists(SpoolingStorage.spoolOf(file))) move(plan, token, hosted);
            directory.markMailbox(name, false);
            return hosted;
        } catch (IOException e) {
            throw diskFailure(name, e);
        }
    }

    /** Of a mailbox with one copy. Once there are none, it forgets the token that they needed. */
    Move.Leftovers leftoversOf(Plan plan, FileMail mail, long now) throws StorageFailure {
        try {
            Path token = movingToken(plan.name());
            if (Files.notExists(token)) return Move.Leftovers.NONE;

            Move.Leftovers left = Move.leftoversOf(mail, now);
            if (left == Move.Leftovers.NONE) PrivateFiles.delete(token);
            return left;
        } catch (Problem | IOException e) {
            LoggerFactory.getLogger("mail").debug("Cannot delete the token of a move: {}", e.getMessage());
            return Move.Leftovers.NONE;
        }
    }

    /** Returns whether the hosts have answered. Their trouble is none of the mailbox's. */
    boolean eraseLeftovers(Plan plan, FileMail mail, RpcTransport transport) {
        try {
            Token token = Token.parse(Files.readString(movingToken(plan.name()), StandardCharsets.ISO_8859_1));
            try (var hosted = new HostedMail(transport, () -> {}, plan.keys(), token, converter, _ -> {})) {
                new Move(mail, hosted, indexSpaceBeside(plan.name())::newRows).eraseLeftovers();
            }
            return true;
        } catch (Problem | IOException | Malformed | StorageFailure e) {
            LoggerFactory.getLogger("mail").debug("Cannot erase what a move has left: {}", e.getMessage());
            return false;
        }
    }

    /** False if the disk still refuses its token. */
    synchronized boolean saveAgain(String name) {
        Plan plan = unsaved.get(name);
        if (plan != null) trySave(plan, Objects.requireNonNull(plan.token()));
        return !unsaved.containsKey(name);
    }

    /** It does not wait. */
    List<String> unsavedNames() {
        return unsaved.keySet().stream().sorted().toList();
    }

    /** Its storage is closed. */
    synchronized void delete(String name) throws Problem, IOException {
        unsaved.remove(name);
        indexSpaces.remove(name);
        directory.markMailbox(name, false);
        if (Files.exists(directory.hostsFile(name))) PrivateFiles.delete(directory.hostsFile(name));
        if (Files.exists(unpublishedMark(name))) PrivateFiles.delete(unpublishedMark(name));
        Files.deleteIfExists(refusedToken(name));
        Files.deleteIfExists(movingToken(name));
        OneCopyStorage.delete(directory.mailFile(name));
    }

    /** Empty if the name is not a mailbox's. A backup may have the file's size and date, but not its time of change. */
    Optional<String> stamp(String name) throws Problem, IOException {
        if (!exists(name)) return Optional.empty();
        Path file = Files.exists(directory.mailFile(name)) ? directory.mailFile(name) : directory.hostsFile(name);
        if (file.toFile().length() == 0) return Optional.of(NO_FILE);
        Path spool = SpoolingStorage.spoolOf(file);
        return Optional.of(stampOf(file) + (Files.exists(spool) ? stampOf(spool) : ""));
    }

    private static String stampOf(Path file) throws IOException {
        return Files.readAttributes(file, "unix:ino,size,ctime").toString();
    }

    Problem lostFile(String name, String hint) throws Problem {
        return new Problem(
                "The mailbox " + name + " has lost its mail file, " + directory.mailFile(name) + ", and is offline.",
                hint);
    }

    private boolean isLost(String name) throws Problem {
        return directory.mailboxesWithoutTheirFile().contains(name);
    }

    /**
     * While the token is saved, the file is only ever moved again: nothing is read from it or added to it. If the hosts refuse
     * its mail, the mailbox has one copy again, unless it had hosts before the file came.
     */
    private void move(Plan plan, Token token, HostedMail hosted) throws Problem, StorageFailure, IOException {
        String name = plan.name();
        boolean isBackup = Files.exists(directory.hostsFile(name)) && !directory.isMarkedAsMailbox(name);
        try (Storage here = SpoolingStorage.withLeftSpool(directory.mailFile(name), memoriesOf(plan), openFile(plan))) {
            tryToNoteMove(name, token);
            var move = new Move(new FileMail(here, converter), hosted, indexSpaceBeside(name)::newRows);
            StorageFailure refusal = move.run(() -> freeze(plan, token)).orElse(null);
            if (refusal != null && !isBackup && !move.hasEnded()) throw keepOneCopy(name, refusal);
            if (refusal != null) setAside(name, refusal);
        }
        directory.markMailbox(name, false);
        Files.deleteIfExists(refusedToken(name));
        Files.deleteIfExists(movingToken(name));
        OneCopyStorage.delete(directory.mailFile(name));
    }

    /** A full disk must not keep its mail from moving. */
    private void tryToNoteMove(String name, Token token) throws Problem {
        try {
            PrivateFiles.replace(movingToken(name), token.revealText().getBytes(StandardCharsets.ISO_8859_1));
        } catch (IOException e) {
            LoggerFactory.getLogger("mail").debug("Cannot save the token of a move: {}", e.getMessage());
        }
    }

    /** It is only for erasing the upload of a move that is cut short. */
    private Path movingToken(String name) throws Problem {
        return directory.hostsFile(name).resolveSibling(name + ".moving-token");
    }

    private void freeze(Plan plan, Token token) throws StorageFailure {
        try {
            save(plan, token);
        } catch (IOException e) {
            throw diskFailure(plan.name(), e);
        } catch (Problem e) {
            throw new StorageFailure(Kind.DISK_FULL, String.valueOf(e.getMessage()), e.hint());
        }
    }

    private void setAside(String name, StorageFailure refusal) throws Problem, IOException {
        Path file = directory.mailFile(name);
        Path aside = Path.of(file + "-refused-" + System.currentTimeMillis());
        PrivateFiles.settle(Files.copy(file, aside));
        LoggerFactory.getLogger("mail")
                .warn(
                        "The hosts of the mailbox {} have refused the mail in its file, which is kept as {}. {}",
                        name,
                        aside,
                        refusal.getMessage());
    }

    /** Returns what the reader is told. A token that was saved is kept under another name, since its holder may have no other copy. */
    private StorageFailure keepOneCopy(String name, StorageFailure refusal) throws Problem, IOException {
        if (Files.exists(directory.hostsFile(name))) {
            PrivateFiles.publish(directory.hostsFile(name), refusedToken(name));
            Files.deleteIfExists(unpublishedMark(name));
            LoggerFactory.getLogger("mail")
                    .warn(
                            "The mailbox {} has one copy, since its hosts have refused its mail. To move it, open it again with a token. Its last one is in {}",
                            name,
                            refusedToken(name));
        }
        return new StorageFailure(
                refusal.kind(),
                "The hosts have refused the mail of the mailbox " + name + ", so it stays on this disk, with one copy.",
                String.valueOf(refusal.getMessage()));
    }

    private Path refusedToken(String name) throws Problem {
        return directory.hostsFile(name).resolveSibling(name + ".refused-token");
    }

    private Token renewed(String name, Token given) throws Problem, Unsuitable {
        Token saved;
        try {
            saved = savedToken(name);
        } catch (Problem damaged) {
            return given;
        }
        if (saved != null && !saved.group().equals(given.group())) throw cannotMove();
        return saved == null ? given : given.knowing(saved.view());
    }

    private @Nullable Token savedToken(String name) throws Problem {
        Path file = directory.hostsFile(name);
        String hint = "Its mail is safe with its hosts. Open the mailbox with its token.";
        try {
            return Files.exists(file) ? Token.parse(Files.readString(file, StandardCharsets.ISO_8859_1)) : null;
        } catch (IOException e) {
            throw Problem.cannot("read " + file, e, hint);
        } catch (Malformed e) {
            throw new Problem(file + " is damaged: " + e.getMessage() + ".", hint);
        }
    }

    private Path unpublishedMark(String name) throws Problem {
        return directory.hostsFile(name).resolveSibling(name + ".unpublished");
    }

    private void markUnpublished(String name) throws Problem, IOException {
        if (Files.notExists(unpublishedMark(name))) PrivateFiles.replace(unpublishedMark(name), new byte[0]);
    }

    /** The mark comes first, since the next start publishes a mailbox that has a token and no mark. */
    private synchronized void save(Plan plan, Token token) throws Problem, IOException {
        String name = plan.name();
        Path mark = unpublishedMark(name);
        if (plan.publishes() && Files.exists(mark)) PrivateFiles.delete(mark);
        if (!plan.publishes()) markUnpublished(name);
        Path file = directory.hostsFile(name);
        String text = token.revealText() + "\n";
        if (Files.exists(file) && text.equals(Files.readString(file, StandardCharsets.ISO_8859_1))) return;
        PrivateFiles.replace(file, text.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** The mail is safe without it. A mailbox that is moving saves its token itself, once its mail is uploaded. */
    private synchronized void trySave(Plan plan, Token token) {
        try {
            if (Files.notExists(directory.mailFile(plan.name()))) save(plan, token);
            unsaved.remove(plan.name());
        } catch (Problem | IOException e) {
            var wanted = new Plan(plan.name(), plan.keys(), token, false, plan.publishes());
            if (unsaved.put(plan.name(), wanted) != null) return;
            onUnsaved.accept(plan.name());
            LoggerFactory.getLogger("mail")
                    .warn("Cannot save a mailbox's token, so the next start may need it again: {}", e.getMessage());
        }
    }

    private static StorageFailure diskFailure(String name, IOException cause) {
        return new StorageFailure(
                Kind.DISK_FULL,
                "Cannot write the files of the mailbox " + name + ": " + Problem.describe(cause) + ".",
                "Check that the disk has free space.");
    }

    private static Unsuitable cannotMove() {
        return new Unsuitable(
                "That mailbox's mail is with another group of hosts. Open it as before, and read its mail."
                        + " Then use \"delete_mailbox\", and open it anew: it keeps its address.");
    }
}
