package org.hollowmere.newsroom.journalist;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Names;
import org.hollowmere.newsroom.format.NewsroomFormat;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.WitnessStore;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.node.network.KnownNetwork;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.node.system.OperatingSystem;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** A journalist's folder, unlocked. It needs no network; {@link HostSync} connects it to the hosts. */
public final class JournalistStore implements AutoCloseable {
    static final String VAULT = "desk.db";
    static final String FILES = "attachments";

    private final Path folder;
    private final Closeable lock;
    private final Vault vault;
    private final Converter converter;
    private final Keyring keyring;
    private final AttachmentStore attachments;
    private final Inbox inbox;
    private final StoredWarnings warnings;
    private volatile Profile profile;
    private volatile KnownNetwork network = KnownNetwork.NONE;

    private JournalistStore(Path folder, Closeable lock, Vault vault, Converter converter) throws IOException {
        this.converter = converter;
        this.folder = folder;
        this.lock = lock;
        this.vault = vault;
        profile = vault.get(Vault.Kind.PROFILE, null, Profile::read)
                .orElseThrow(() -> new IOException("the record of its keys is damaged"));
        NewsroomId newsroom = profile.invitation().newsroom();
        new DeskUpgrade(vault, newsroom, converter).runIfDue();
        warnings = new StoredWarnings(vault);
        keyring = new Keyring(vault, warnings);
        attachments = new AttachmentStore(folder.resolve(FILES), vault, newsroom, warnings);
        inbox = new Inbox(vault, newsroom, attachments);
    }

    public static void checkExists(Path folder) throws Problem {
        if (Database.isAbsent(folder.resolve(VAULT))) throw Text.problem("no_desk", folder);
    }

    /** Makes a new journalist's keys, and returns what the administrator needs to add them. */
    public static Journalist create(
            Path folder, String passphrase, String name, Invitation invitation, BootstrapOptions joining)
            throws Problem {
        try (Closeable _ = lock(folder)) {
            checkVacant(folder);
            var profile = new Profile(
                    Seed.generate(Platform.current().random()),
                    NewsroomFormat.name(Names.tidy(name)),
                    invitation,
                    joining);
            Path draft = folder.resolve(VAULT + ".new");
            try (Vault vault = Vault.create(draft, passphrase)) {
                vault.put(Vault.Kind.PROFILE, null, profile::write);
                Optional<NetworkFile> file = joining.network().file();
                if (file.isPresent()) save(file.get(), vault);
                Keyring.create(vault);
                KnownNewsroom.create(vault);
            }
            publish(draft, folder);
            return profile.journalist();
        } catch (Malformed _) {
            throw Text.problem("bad_name", NewsroomFormat.MAX_NAME_BYTES);
        } catch (IOException e) {
            throw diskProblem(folder, e);
        }
    }

    public static JournalistStore unlock(Path folder, String passphrase, Converter converter) throws Problem {
        checkExists(folder);
        var opened = new ArrayDeque<Closeable>();
        try {
            opened.push(lock(folder));
            Backup.eraseLeftovers(folder);
            Vault vault = Vault.unlock(folder.resolve(VAULT), passphrase).orElse(null);
            if (vault == null) {
                boolean misread = MisreadPassphrase.locks(folder.resolve(VAULT), passphrase);
                throw misread ? Text.problem("misread_passphrase") : Text.problem("wrong_passphrase");
            }
            opened.push(vault);
            var desk = new JournalistStore(folder, opened.getLast(), vault, converter);
            BackupDraft.eraseLeftover(desk);
            opened.clear();
            return desk;
        } catch (IOException e) {
            throw diskProblem(folder, e);
        } finally {
            opened.forEach(JournalistStore::closeQuietly);
        }
    }

    /**
     * For a removed desk, whose owner may be hostile. Unlocking erases leftovers, and so whatever a link in their place
     * leads to.
     */
    public static JournalistStore unlockFormer(Path folder, String passphrase, Converter converter) throws Problem {
        checkExists(folder);
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) {
                if (isLink(file)) throw Text.problem("desk_has_link", folder);
            }
        } catch (IOException e) {
            throw diskProblem(folder, e);
        }
        return unlock(folder, passphrase, converter);
    }

    /** For a desk with a {@link MisreadPassphrase}. A typing mistake would become its passphrase, so ask twice. */
    public static void repairPassphrase(Path folder, String passphrase) throws Problem {
        checkExists(folder);
        try (Closeable _ = lock(folder)) {
            if (!MisreadPassphrase.repair(folder.resolve(VAULT), passphrase)) throw Text.problem("nothing_to_repair");
        } catch (IOException e) {
            throw diskProblem(folder, e);
        }
    }

    public Profile profile() {
        return profile;
    }

    public Inbox inbox() {
        return inbox;
    }

    public StoredWarnings warnings() {
        return warnings;
    }

    public AttachmentStore attachments() {
        return attachments;
    }

    /** By its name, or by its id in hexadecimal. */
    public ThreadSummary thread(String name) throws Problem {
        return inbox.threads().stream()
                .filter(thread -> Names.areSame(thread.name(), name) || Names.areSame(Encoding.hex(thread.id()), name))
                .findFirst()
                .orElseThrow(() -> Text.problem("no_thread"));
    }

    public void delete(ThreadId thread) throws Problem {
        delete(Set.of(thread), false);
    }

    /** A deletion stands even if its copies could not be overwritten, so call this before saying that it is erased. */
    public void checkErased() throws Problem {
        if (vault.mayHoldDeletedRecords()) throw Text.problem("not_erased");
    }

    /** Erases threads here, unless one is starred, or has a letter that was never shown. {@link HostSync} tells the hosts. */
    public void delete(Set<ThreadId> threads, boolean evenIfStarred) throws Problem {
        try {
            synchronized (inbox) {
                if (!evenIfStarred && threads.stream().anyMatch(inbox::isStarred)) throw Text.problem("starred");
                if (!inbox.hasShown(threads)) throw Text.problem("unread");
                inbox.delete(threads);
            }
        } catch (IOException e) {
            throw problem(e);
        }
    }

    /** From now on the router joins in this way, and the desk keeps its network file, or forgets the one that it had. */
    public void join(BootstrapOptions joining) throws Problem {
        var changed = new Profile(profile.key(), profile.name(), profile.invitation(), joining.on(KnownNetwork.NONE));
        try {
            if (!changed.joining().equals(profile.joining())) vault.put(Vault.Kind.PROFILE, null, changed::write);
            profile = changed;
            if (joining.network().file().isEmpty() && networkFile().isPresent())
                vault.put(Vault.Kind.NETWORK_FILE, null, _ -> {});
        } catch (IOException e) {
            throw problem(e);
        }
        network = joining.network();
        network.keepIn(this::keep);
    }

    /** The newest that it has had. */
    public Optional<NetworkFile> networkFile() throws Problem {
        try {
            byte[] bytes =
                    vault.get(Vault.Kind.NETWORK_FILE, null, WireReader::rest).orElse(new byte[0]);
            return bytes.length == 0
                    ? Optional.empty()
                    : Optional.of(NetworkFile.read(bytes, Platform.current().crypto()));
        } catch (Malformed _) {
            return Optional.empty(); // A later release wrote it.
        } catch (IOException e) {
            throw problem(e);
        }
    }

    /** As {@link #join} last set it. */
    public BootstrapOptions joining() {
        return profile.joining().on(network);
    }

    private boolean keep(NetworkFile file) {
        try {
            if (!networkFile().equals(Optional.of(file))) save(file, vault);
            return true;
        } catch (Problem | IOException _) {
            return false; // It is offered again, and saving the peers reports a disk that fails.
        }
    }

    private static void save(NetworkFile file, Vault vault) throws IOException {
        vault.put(Vault.Kind.NETWORK_FILE, null, out -> out.bytes(file.toBytes()));
    }

    /** For when the newsroom has none of the hosts that this desk knows. The next check asks the invitation's. */
    public void follow(Invitation newer) throws Problem {
        if (!newer.newsroom().equals(profile.invitation().newsroom())) throw Text.problem("other_newsroom");
        try {
            vault.put(Vault.Kind.INVITATION, null, out -> Encoding.writeText(out, newer.link()));
        } catch (IOException e) {
            throw problem(e);
        }
    }

    Optional<Invitation> newerInvitation() throws IOException {
        return vault.get(Vault.Kind.INVITATION, null, in -> Invitation.parse(Encoding.text(in)));
    }

    /** A journalist connects every day, so they keep their guards: each new draw is a chance for a hostile one. */
    public ClientRouter startRouter() throws Problem {
        try {
            byte[] peers = vault.get(Vault.Kind.PEERS, null, WireReader::rest).orElse(new byte[0]);
            return ClientRouter.start(joining().orPackaged(), peers, new SavedWitnesses());
        } catch (IOException e) {
            throw problem(e);
        }
    }

    /** Connects through a router from {@link #startRouter}. */
    public HostSync connect(ClientRouter router) throws Problem {
        HostGroup hosts;
        try {
            hosts = router.reach(profile.invitation());
        } catch (Problem unreached) {
            // Or every try would begin by waiting for the same dead guards.
            if (router.hasJoined()) savePeers(router.savedPeers());
            throw unreached;
        }
        savePeers(router.savedPeers());
        return new HostSync(this, hosts);
    }

    private void savePeers(byte[] peers) throws Problem {
        try {
            vault.put(Vault.Kind.PEERS, null, out -> out.bytes(peers));
        } catch (IOException e) {
            throw problem(e);
        }
    }

    public Problem problem(IOException failure) {
        return diskProblem(folder, failure);
    }

    @Override
    public void close() {
        attachments.close();
        closeQuietly(vault);
        closeQuietly(lock);
    }

    Path folder() {
        return folder;
    }

    Converter converter() {
        return converter;
    }

    Vault vault() {
        return vault;
    }

    Keyring keyring() {
        return keyring;
    }

    static Closeable lock(Path folder) throws IOException, Problem {
        PrivateFiles.createDirectories(folder);
        return LockFile.tryLock(folder.resolve("desk.lock")).orElseThrow(() -> Text.problem("desk_in_use", folder));
    }

    static void checkVacant(Path folder) throws Problem {
        if (!Database.isAbsent(folder.resolve(VAULT))) throw Text.problem("desk_exists", folder);
        // SQLite may play a journal into the new vault, and the new desk would erase the files that it does not know.
        if (Files.exists(folder.resolve(VAULT + "-journal"))) throw Text.problem("desk_remains", folder);
    }

    /** The vault is the last thing to appear, so a folder that has one is a whole desk. */
    static void publish(Path draft, Path folder) throws IOException {
        Files.deleteIfExists(Path.of(draft + "-journal"));
        Platform.current().disk().publish(draft, folder.resolve(VAULT));
    }

    static Problem diskProblem(Path folder, IOException failure) {
        if (failure instanceof Database.OtherVersion) return Text.problem("other_version", folder);
        return Text.problem("desk_disk", folder, Problem.describe(failure));
    }

    static boolean isLink(Path file) throws IOException {
        return Files.isSymbolicLink(file)
                || (Files.isRegularFile(file) && OperatingSystem.current().hasOtherName(file));
    }

    private static void closeQuietly(Closeable part) {
        try {
            part.close();
        } catch (IOException _) {
            // Every change was synced when it was made.
        }
    }

    private final class SavedWitnesses implements WitnessStore {
        @Override
        public byte[] load() throws Problem {
            try {
                return vault.get(Vault.Kind.WITNESSES, null, WireReader::rest).orElse(new byte[0]);
            } catch (IOException e) {
                throw problem(e);
            }
        }

        @Override
        public void save(byte[] witnesses) {
            try {
                vault.put(Vault.Kind.WITNESSES, null, out -> out.bytes(witnesses));
            } catch (IOException _) {
                // Saving the peers reports a disk that fails, and a router that is being closed has nobody to tell.
            }
        }
    }
}
