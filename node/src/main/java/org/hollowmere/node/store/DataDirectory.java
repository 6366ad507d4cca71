package org.hollowmere.node.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/**
 * Everything that a router keeps on disk. Keys cannot be replaced, so a damaged one is reported and left as it is;
 * peers can be learned again, so damaged ones are ignored. The methods wait for the disk: keep them off the router's
 * thread.
 */
public record DataDirectory(Path root) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}");
    private static final String KEY_SUFFIX = ".key";
    private static final String MAIL_SUFFIX = ".db";
    private static final String HOSTS_SUFFIX = ".hosts";
    private static final String MAILBOX_MARK_SUFFIX = ".mailbox";
    static final String NAME_HINT =
            "Use up to 64 letters, digits, dots, dashes and underscores, starting with a letter or digit.";
    static final String CHECK_DISK =
            "Check that the directory belongs to you and that its disk has free space, or choose another --data.";

    /** Claims the directory for one router, until the result is closed or the process ends. */
    public Closeable lock() throws Problem {
        try {
            PrivateFiles.createDirectories(root);
            return LockFile.tryLock(root.resolve("lock"))
                    .orElseThrow(() -> new Problem(
                            "Another router is already running on " + root + ".",
                            "Stop it, or choose another --data."));
        } catch (IOException e) {
            throw Problem.cannot("use the data directory " + root, e, CHECK_DISK);
        }
    }

    /** Whether a router may be running on it. */
    public boolean isInUse() {
        try (Closeable _ = lock()) {
            return false;
        } catch (Problem | IOException _) {
            return true;
        }
    }

    /** Loads the router's identity, creating it at first use. Needs no lock. */
    public Seed routerIdentity() throws Problem {
        return key(root.resolve("router.key"), FileFormat.ROUTER_KEY);
    }

    /** Loads a bridge's secret key, creating it at first use. Needs no lock. */
    public Seed bridgeKey() throws Problem {
        return key(root.resolve("bridge.key"), FileFormat.BRIDGE_KEY);
    }

    /** Loads the key of a testnet's keeper, creating it at first use. */
    public Seed keeperKey() throws Problem {
        return key(root.resolve("keeper.key"), FileFormat.KEEPER_KEY);
    }

    /** Whether a bridge has used it, and no router is running on it. */
    public boolean isOnlyABridges() {
        return Files.exists(root.resolve("bridge.key")) && !Files.exists(apiSocket());
    }

    public boolean hasRouterIdentity() {
        return Files.exists(root.resolve("router.key"));
    }

    /** Loads the keys of a destination that anyone may reach, creating them at first use. Needs no lock. */
    public Seed destinationKeys(String name) throws Problem {
        Seed keys = siteKeys(name);
        if (readers(name).isPrivate()) {
            throw new ReaderFile.Unsuitable(
                    name + " is only for invited readers, so it cannot be a mailbox.", "Choose another name.");
        }
        return keys;
    }

    public ReaderFile readers(String name) {
        return new ReaderFile(this, name);
    }

    /** As {@link #destinationKeys}, for a caller that also applies the name's {@link #readers}. */
    public Seed siteKeys(String name) throws Problem {
        Path file = destinationKeyFile(name);
        if (Files.notExists(file) && Files.exists(mailFile(name))) {
            throw new Problem(
                    "The mailbox " + name + " has lost its key file, " + file + ".",
                    "Restore that file from a backup. The mail has been left as it is. To read it under a new address,"
                            + " run `hollowmere keys delete " + name + " --yes`.");
        }
        if ((Files.exists(usedMark(name)) || isMailbox(name)) && Files.notExists(file)) {
            throw new Problem(
                    "The destination " + name + " has lost its key file, " + file + ".",
                    "Restore that file from a backup, or use `hollowmere keys import`. To give up its address and"
                            + " get a new one, run `hollowmere keys delete " + name + " --yes`.");
        }
        Seed keys = key(file, FileFormat.DESTINATION_KEY);
        markUsed(name, fingerprint(keys));
        return keys;
    }

    public boolean hasKeys(String name) throws Problem {
        return !Files.notExists(destinationKeyFile(name));
    }

    /** Loads keys that exist already, and writes nothing. */
    public Seed savedKeys(String name) throws Problem {
        requireKeys(name);
        return key(destinationKeyFile(name), FileFormat.DESTINATION_KEY);
    }

    /** Stores a predetermined identity, for a testnet. An existing key is kept. */
    public void adoptRouterIdentity(Seed identity) throws IOException {
        createKey(root.resolve("router.key"), FileFormat.ROUTER_KEY, identity);
    }

    /** As {@link #adoptRouterIdentity}. */
    public void adoptDestinationKeys(String name, Seed keys) throws IOException, Problem {
        createKey(destinationKeyFile(name), FileFormat.DESTINATION_KEY, keys);
    }

    Path destinationKeyFile(String name) throws Problem {
        return root.resolve("destinations").resolve(checkName(name) + KEY_SUFFIX);
    }

    public Path mailFile(String name) throws Problem {
        return root.resolve("mail").resolve(checkName(name) + MAIL_SUFFIX);
    }

    /** The token of a mailbox that has hosts. It is beside the keys, since the two are all that such a mailbox needs. */
    public Path hostsFile(String name) throws Problem {
        return destinationKeyFile(name).resolveSibling(name + HOSTS_SUFFIX);
    }

    public boolean isMailbox(String name) throws Problem {
        return Files.exists(mailFile(name)) || Files.exists(hostsFile(name));
    }

    public List<String> mailboxNames() throws Problem {
        var names = new TreeSet<>(namesIn("mail", MAIL_SUFFIX));
        names.addAll(namesIn("destinations", HOSTS_SUFFIX));
        return List.copyOf(names);
    }

    /** As {@link #markMailbox} has left it. */
    public boolean isMarkedAsMailbox(String name) throws Problem {
        return Files.exists(destinationKeyFile(name).resolveSibling(name + MAILBOX_MARK_SUFFIX));
    }

    /** Notes beside the keys whether the name is a mailbox, so that the loss of its mail file can be noticed. */
    public void markMailbox(String name, boolean isMailbox) throws Problem, IOException {
        Path mark = destinationKeyFile(name).resolveSibling(name + MAILBOX_MARK_SUFFIX);
        if (isMailbox == Files.exists(mark)) return;
        if (isMailbox) PrivateFiles.createAnywhere(mark, new byte[0]);
        else PrivateFiles.delete(mark);
    }

    public List<String> mailboxesWithoutTheirFile() throws Problem {
        List<String> present = mailboxNames();
        return namesIn("destinations", MAILBOX_MARK_SUFFIX).stream()
                .filter(name -> !present.contains(name))
                .toList();
    }

    public List<String> destinationNames() throws Problem {
        return namesIn("destinations", KEY_SUFFIX);
    }

    /** The keys, once they have been checked, and a private site's readers. */
    public byte[] exportKeys(String name) throws Problem {
        byte[] seed = savedKeys(name).reveal();
        return readers(name)
                .read()
                .map(list -> FileFormat.PRIVATE_SITE_KEY.wrap(
                        new WireWriter().bytes(seed).bytes(list.toBytes()).toBytes()))
                .orElseGet(() -> FileFormat.DESTINATION_KEY.wrap(seed));
    }

    /** A private site's readers are merged with those that it has here. */
    public void importKeys(String name, byte[] exported) throws Problem {
        try {
            if (!FileFormat.PRIVATE_SITE_KEY.isHeadingOf(exported)) {
                importKeyFile(name, exported);
                return;
            }
            var in = new WireReader(FileFormat.PRIVATE_SITE_KEY.unwrap(exported));
            byte[] keyFile = FileFormat.PRIVATE_SITE_KEY.wrap(in.bytes(Seed.SIZE));
            ReaderList list = in.remaining() == 0 ? ReaderList.EMPTY : ReaderList.read(in);
            readers(name).refuseMailbox();
            importKeyFile(name, keyFile);
            readers(name).merge(list);
        } catch (Malformed e) {
            throw new Problem("Those are not a destination's keys: " + e.getMessage() + ".", "Export them again.");
        }
    }

    /** A damaged key file is set aside, since these may be other keys, and it may yet be mended by hand. */
    private void importKeyFile(String name, byte[] exported) throws Problem, Malformed {
        Path file = destinationKeyFile(name);
        Seed keys = parseKey(exported, FileFormat.DESTINATION_KEY);
        try {
            byte[] known = fingerprintOf(name);
            if (known.length > 0 && !Arrays.equals(known, fingerprint(keys)) && !hasSoundKeys(name)) {
                throw new Problem(
                        "Those are not the keys that " + name + " had.",
                        "Import its own. To give up its address, run `hollowmere keys delete " + name + " --yes`.");
            }
            if (Files.exists(file) && !hasSoundKeys(name)) {
                markUsed(name, known);
                Files.move(file, damagedKeyFile(name), StandardCopyOption.ATOMIC_MOVE);
            }
            if (Files.notExists(file)) PrivateFiles.create(file, exported);
        } catch (IOException e) {
            throw Problem.cannot("write the key file " + file, e, CHECK_DISK);
        }
        if (!savedKeys(name).equals(keys)) {
            throw new Problem("There are other keys named " + name + " here already.", "Choose another name.");
        }
        markUsed(name, fingerprint(keys));
    }

    /**
     * Also frees a name whose key file is lost or damaged. A mailbox then gets new keys, since its mail could otherwise be
     * neither read nor deleted. False if the file was a link, so that the keys remain elsewhere.
     */
    public boolean deleteKeys(String name) throws Problem {
        return deleteKeys(name, false);
    }

    public boolean deleteKeys(String name, boolean mayLoseMail) throws Problem {
        Path file = destinationKeyFile(name);
        boolean used = Files.exists(usedMark(name));
        boolean isMailbox = Files.exists(mailFile(name));
        if (!used && !isMailbox(name)) requireKeys(name);
        if (isMailbox(name) && hasSoundKeys(name)) {
            throw new Problem(
                    name + " is a mailbox, which needs its keys.",
                    "Delete the mailbox first, with the application socket's `delete_mailbox`.");
        }
        if (Files.exists(hostsFile(name)) && !mayLoseMail) {
            throw new Problem(
                    "Only the keys of " + name + " can read the mail that its hosts have, so nothing was deleted.",
                    "Restore them with `hollowmere keys import`. To give up that mail, add --lose-mail.");
        }
        readers(name).copyToOtherNames();
        try {
            if (!isMailbox) markMailbox(name, false);
            var _ = erase(hostsFile(name)); // Other keys cannot open the mail that its hosts have.
            var _ = erase(damagedKeyFile(name));
            if (used) PrivateFiles.delete(usedMark(name));
            boolean erased = erase(file);
            var _ = erase(readers(name).path());
            var _ = erase(readers(name).revocationsPath());
            if (isMailbox) adoptDestinationKeys(name, Seed.generate(new SecureRandom()));
            return erased;
        } catch (IOException e) {
            throw Problem.cannot("delete the key file " + file, e, CHECK_DISK);
        }
    }

    /** What the router keeps for others' mailboxes, if it is a mail host. */
    public Path mailHostFolder() {
        return root.resolve("mail-host");
    }

    /** What a relay has sent and received. */
    public Path trafficFile() {
        return root.resolve("traffic");
    }

    public Path apiSocket() {
        return root.resolve("api.sock");
    }

    /** Returns the saved peers, or an empty array if the file is missing or damaged. */
    public byte[] savedPeers() {
        Path file = root.resolve("peers");
        try {
            if (Files.exists(file)) return FileFormat.PEERS.unwrap(Files.readAllBytes(file));
        } catch (IOException | Malformed e) {
            LoggerFactory.getLogger("store").warn("Ignoring the saved peers in {}: {}", file, e.getMessage());
        }
        return new byte[0];
    }

    public void savePeers(byte[] peers) throws IOException {
        PrivateFiles.replace(root.resolve("peers"), FileFormat.PEERS.wrap(peers));
    }

    /** The newest network file that the router has had. A damaged one is ignored, since it can be fetched again. */
    public Optional<NetworkFile> savedNetworkFile() {
        Path file = root.resolve("network");
        try {
            if (Files.exists(file))
                return Optional.of(
                        NetworkFile.parse(SmallFiles.read(file, NetworkFile.MAX_TEXT_BYTES), new SodiumCrypto()));
        } catch (IOException | Malformed e) {
            LoggerFactory.getLogger("store").warn("Ignoring the saved network file {}: {}", file, e.getMessage());
        }
        return Optional.empty();
    }

    public void saveNetworkFile(NetworkFile file) throws IOException {
        PrivateFiles.replace(root.resolve("network"), file.toText().getBytes(StandardCharsets.US_ASCII));
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    public static String checkName(String name) throws Problem {
        if (isName(name)) return name;
        throw new Problem("That is not a usable name for a destination.", NAME_HINT);
    }

    /** It tells a lost key from a new name. It is kept apart, since the keys' folder may be lost too. */
    private Path usedMark(String name) throws Problem {
        return root.resolve("used-names").resolve(checkName(name));
    }

    /** Empty if the name is new, or was last used by a release that kept none. */
    private byte[] fingerprintOf(String name) throws Problem, IOException {
        return Files.exists(usedMark(name)) ? Files.readAllBytes(usedMark(name)) : new byte[0];
    }

    /** Of the secret, so that it cannot be matched with an address. */
    private static byte[] fingerprint(Seed keys) {
        try {
            var hash = MessageDigest.getInstance("SHA-256");
            hash.update("hollowmere used name".getBytes(StandardCharsets.US_ASCII));
            return hash.digest(keys.reveal());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private void markUsed(String name, byte[] fingerprint) throws Problem {
        try {
            if (Files.notExists(usedMark(name))) PrivateFiles.create(usedMark(name), fingerprint);
            else if (!Arrays.equals(fingerprintOf(name), fingerprint))
                PrivateFiles.replace(usedMark(name), fingerprint);
        } catch (IOException e) {
            // Keys must be usable on a full disk. The next use tries again.
            LoggerFactory.getLogger("store").debug("Cannot mark a name as used: {}", e.getMessage());
        }
    }

    private Path damagedKeyFile(String name) throws Problem {
        return Path.of(destinationKeyFile(name) + ".damaged");
    }

    /** A file that cannot be read may be sound, so that is a failure. */
    boolean hasSoundKeys(String name) throws Problem {
        Path file = destinationKeyFile(name);
        try {
            var _ = parseKey(Files.readAllBytes(file), FileFormat.DESTINATION_KEY);
            return true;
        } catch (NoSuchFileException | Malformed _) {
            return false;
        } catch (IOException e) {
            throw Problem.cannot("use the key file " + file, e, CHECK_DISK);
        }
    }

    private static boolean erase(Path file) throws IOException {
        return Files.notExists(file, LinkOption.NOFOLLOW_LINKS) || PrivateFiles.erase(file);
    }

    private void requireKeys(String name) throws Problem {
        if (!hasKeys(name)) {
            throw new ReaderFile.Unsuitable(
                    "There is no destination named " + name + ".", "`hollowmere keys list` shows the names.");
        }
    }

    List<String> namesIn(String folder, String suffix) throws Problem {
        try (var files = Files.list(root.resolve(folder))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.endsWith(suffix))
                    .map(file -> file.substring(0, file.length() - suffix.length()))
                    .filter(NAME.asMatchPredicate())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw Problem.cannot("list " + root.resolve(folder), e, CHECK_DISK);
        }
    }

    private static Seed key(Path file, FileFormat format) throws Problem {
        try {
            if (Files.notExists(file)) createKey(file, format, Seed.generate(new SecureRandom()));
            PrivateFiles.settle(file);
            return parseKey(Files.readAllBytes(file), format);
        } catch (IOException e) {
            throw Problem.cannot("use the key file " + file, e, CHECK_DISK);
        } catch (Malformed e) {
            String discard = format == FileFormat.DESTINATION_KEY ? "use `hollowmere keys delete`" : "move it away";
            throw new Problem(
                    "The key file " + file + " is damaged: " + e.getMessage() + ".",
                    "It has been left as it is. Restore it from a backup, or " + discard + " to start with a new key.");
        }
    }

    private static Seed parseKey(byte[] file, FileFormat format) throws Malformed {
        boolean isPrivate = format == FileFormat.DESTINATION_KEY && FileFormat.PRIVATE_SITE_KEY.isHeadingOf(file);
        byte[] seed = (isPrivate ? FileFormat.PRIVATE_SITE_KEY : format).unwrap(file);
        if (seed.length != Seed.SIZE) throw new Malformed("it has the wrong length");
        return new Seed(seed);
    }

    private static void createKey(Path file, FileFormat format, Seed seed) throws IOException {
        try {
            PrivateFiles.create(file, format.wrap(seed.reveal()));
        } catch (FileAlreadyExistsException e) {
            // If the file exists, another process created it first, and its key is kept.
            if (Files.notExists(file)) throw e;
        }
    }
}
