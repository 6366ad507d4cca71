package org.hollowmere.mail.server;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.hosts.Grant;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.mail.hosts.Revocation;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Introductions;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.host.KeyFiles;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.text.Problem;

/**
 * The operator's folder for one group of mail hosts. It has the root key, the newest seatings that it knows, the hosts' key
 * files, and the tokens that it has issued. Only the first cannot be made again.
 */
public final class GroupFolder {
    public record Tenant(String name, long quotaBytes, Tag account, List<Tag> dropAccounts, boolean isRevoked) {}

    @FunctionalInterface
    private interface Update {
        Seats apply(Seats known) throws IOException, Problem;
    }

    /** Where bac96f4a kept the key of its last newcomer. */
    private static final String AWAITED = "awaited";

    /** How the name of an empty file begins. The rest is from that file's identity, which no copy has. */
    private static final String UNFOUNDED = "unfounded-";

    private static final String TOKEN_SUFFIX = ".token";
    private static final String REVOKED_SUFFIX = ".revoked";
    private static final String CHECK_DISK = "Check that the folder belongs to you, and that its disk has free space.";

    private final Path folder;
    private final Seed root;
    private Seats seats;

    private GroupFolder(Path folder, Seed root, Seats seats) {
        this.folder = folder;
        this.root = root;
        this.seats = seats;
    }

    public static boolean exists(Path folder) {
        return Files.exists(groupFile(folder));
    }

    /** The group's own file comes last, so a folder that a crash has left without it is begun again. */
    public static GroupFolder create(Path folder) throws Problem {
        Seed root = Seed.generate(Platform.current().random());
        List<SeatKey> keys = SeatKey.found(MailPolicy.PURPOSE, root, Seating.SEATS);
        var group = new GroupFolder(folder, root, Seats.of(keys.getFirst().view()));
        try {
            if (Files.exists(group.foundedMark()))
                throw new Problem(
                        folder + " has lost its file group.key.", "Restore it from a backup, or choose another --dir.");
            for (int seat = 0; seat < keys.size(); seat++)
                write(group.hostFile(seat), keys.get(seat).revealText());
            Path mark = folder.resolve(UNFOUNDED);
            PrivateFiles.replace(mark, new byte[0]);
            Files.move(mark, group.nameFor(mark), StandardCopyOption.ATOMIC_MOVE);
            PrivateFiles.create(groupFile(folder), group.toBytes());
            return group;
        } catch (IOException e) {
            throw Problem.cannot("set up a group in " + folder, e, CHECK_DISK);
        }
    }

    public static GroupFolder open(Path folder) throws Problem {
        if (!exists(folder)) {
            throw new Problem(
                    "There is no group of mail hosts in " + folder + ".",
                    "Check --dir, or make one with `hollowmere mail-hosts found`.");
        }
        try {
            var in = new WireReader(FileFormat.MAIL_GROUP.unwrap(Files.readAllBytes(groupFile(folder))));
            var root = new Seed(in.bytes(Seed.SIZE));
            View held = View.read(in, View.empty(GroupId.of(root)));
            Seats seats = in.remaining() > 0 ? in.end(Seats.read(in, held.group())) : ofEarlierFolder(folder, held);
            return new GroupFolder(folder, root, seats);
        } catch (IOException e) {
            throw Problem.cannot("read " + groupFile(folder), e, CHECK_DISK);
        } catch (Malformed e) {
            throw new Problem(groupFile(folder) + " is damaged: " + e.getMessage() + ".", "Restore it from a backup.");
        }
    }

    public List<Seating> seatings() {
        return seats.held().seatings();
    }

    public Seats seats() {
        return seats;
    }

    /** Another copy of the folder may have given the same number to another host. */
    public boolean hasOtherKeyNumberedAs(Seating host) {
        try {
            return !HostedStore.readKey(keyFile(host), MailPolicy.PURPOSE)
                    .address()
                    .equals(host.host());
        } catch (Problem _) {
            return false; // Keys need not stay in the folder.
        }
    }

    /** The key file of the seat's present holder, counting seats from 0. */
    public Path hostFile(int seat) {
        return keyFile(seatings().get(seat));
    }

    /** Whether its hosts have ever served. They must then never be founded again, which would hide the loss of their disks. */
    public boolean isFounded() {
        return Files.exists(foundedMark());
    }

    /** A copy of the folder cannot know that the hosts have never served, so their readers are then told of a break. */
    public Operator.Opening found(Operator operator, Duration limit) throws IOException {
        for (Path mark : unfoundedMarks()) {
            if (mark.equals(nameFor(mark))) return operator.found(limit);
        }
        return operator.foundWithBreak(limit);
    }

    public void markFounded() throws Problem {
        try {
            PrivateFiles.replace(foundedMark(), new byte[0]);
            for (Path mark : unfoundedMarks()) Files.delete(mark);
        } catch (IOException e) {
            throw Problem.cannot("write to " + folder, e, CHECK_DISK);
        }
    }

    /** Returns the file with the token. A later one for the same name opens the same mailboxes, with its own quota. */
    public Path issue(String name, long quotaBytes) throws Problem {
        if (Files.exists(tokenFile(name, REVOKED_SUFFIX)))
            throw new Problem(
                    "The tokens for " + name + " have been revoked for good.",
                    "Choose another name. Its token opens the same mailboxes.");
        Path file = tokenFile(name, TOKEN_SUFFIX);
        try {
            write(file, Token.issue(root, seats.held(), name, quotaBytes).revealText());
            return file;
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, CHECK_DISK);
        }
    }

    /** A mistyped name must not pass for a token that has been revoked. */
    public void requireToken(String name) throws Problem {
        if (Files.notExists(tokenFile(name, TOKEN_SUFFIX)))
            throw new Problem(
                    "There is no token for " + name + " in " + folder + ".",
                    "Check the name. If its file is lost, issue it again first.");
    }

    public void revoke(String name, GroupClient hosts, Duration limit) throws Problem, InterruptedIOException {
        publishRevocation(name, hosts, limit);
        markRevoked(name);
    }

    /** Another copy of the folder may have revoked some. */
    public void learnRevocations(GroupClient hosts, Duration limit) throws Problem, InterruptedIOException {
        List<String> names = tenants().stream()
                .filter(it -> !it.isRevoked())
                .map(Tenant::name)
                .toList();
        for (String name : Revocation.findAmong(names, root, hosts, limit)) markRevoked(name);
    }

    private void markRevoked(String name) throws Problem {
        try {
            PrivateFiles.replace(tokenFile(name, REVOKED_SUFFIX), new byte[0]);
        } catch (IOException e) {
            throw Problem.cannot("note in " + folder + " that the token is revoked", e, CHECK_DISK);
        }
    }

    /** The hosts may have lost some with their disks. */
    public void repeatRevocations(GroupClient hosts, Duration limit) throws Problem, InterruptedIOException {
        for (Tenant tenant : tenants()) {
            if (tenant.isRevoked()) publishRevocation(tenant.name(), hosts, limit);
        }
    }

    private void publishRevocation(String name, GroupClient hosts, Duration limit)
            throws Problem, InterruptedIOException {
        if (!Revocation.publish(root, name, hosts, limit))
            throw new Problem(
                    "Fewer than two hosts have confirmed that the tokens for " + name + " are revoked.",
                    "Run this command again once the group is open.");
    }

    /** Those whose token is still in the folder. */
    public List<Tenant> tenants() throws Problem {
        var tenants = new ArrayList<Tenant>();
        if (Files.notExists(folder.resolve("tokens"))) return tenants;
        try (var files = Files.list(folder.resolve("tokens"))) {
            for (Path file : files.filter(it -> it.toString().endsWith(TOKEN_SUFFIX))
                    .sorted()
                    .toList()) {
                String whole = String.valueOf(file.getFileName());
                String name = whole.substring(0, whole.length() - TOKEN_SUFFIX.length());
                Grant grant = Token.parse(Files.readString(file, StandardCharsets.ISO_8859_1))
                        .grant();
                tenants.add(new Tenant(
                        name,
                        grant.quotaBytes(),
                        MailFormat.account(grant.tenant(), true),
                        List.of(DropPolicy.account(grant, DropFormat.PAID), DropPolicy.account(grant, DropFormat.FREE)),
                        Files.exists(tokenFile(name, REVOKED_SUFFIX))));
            }
            return tenants;
        } catch (IOException e) {
            throw Problem.cannot("read the tokens in " + folder, e, CHECK_DISK);
        } catch (Malformed e) {
            throw new Problem("A token in " + folder + " is damaged: " + e.getMessage() + ".", "Issue it again.");
        }
    }

    /**
     * Signs a new host into a seat, and returns its key file. The old holder is ousted as soon as a host hears of that, so
     * nobody is told before the new one starts, unless the old one is seized.
     */
    public Path replace(int seat, Leaving how) throws Problem {
        update(known -> {
            Seating other = known.mustCatchUpBefore(seat, how).orElse(null);
            if (other != null) {
                throw new Problem(
                        "The new host of seat %d (host-%d.key) is not known to serve yet, and replacing two at once would close the group."
                                .formatted(other.seat() + 1, other.number()),
                        "Start it, and run `hollowmere mail-hosts status` until it serves. If it is never to be started, run `hollowmere mail-hosts replace %d --cancel`. If the host of seat %d is gone for good too, add --lost."
                                .formatted(other.seat() + 1, seat + 1));
            }
            Seats.Change change = known.numberedAbove(KeyFiles.lastNumberIn(folder))
                    .replace(MailPolicy.PURPOSE, root, seat, how == Leaving.SEIZED);
            write(keyFile(change.seating()), change.key().revealText());
            return change.seats();
        });
        return KeyFiles.of(folder, seats.lastNumber());
    }

    /** Forgets the keys that were made for a seat and never started. Returns their files, which are deleted. */
    public List<Path> cancelReplacement(int seat, Quorum hosts) throws Problem {
        if (hosts.standings().isEmpty())
            throw new Problem(
                    "No host answers, so it is not known whether that key has been started.",
                    "Nothing was changed. Start the hosts, and try again.");
        for (Standing host : hosts.standings().values()) learn(host.view(), _ -> false);
        List<Seating> unused = seats.allUnused(seat);
        if (unused.isEmpty())
            throw new Problem(
                    "No unused key waits for seat " + (seat + 1) + ".",
                    "Nothing was changed. A host that has started, or that succeeds a seized one, can only be replaced.");
        update(known -> {
            if (!known.allUnused(seat).equals(unused)) throw busy();
            for (Seating key : unused) {
                if (Files.exists(keyFile(key)) && !hasOtherKeyNumberedAs(key)) PrivateFiles.delete(keyFile(key));
            }
            return known.without(unused::contains);
        });
        return unused.stream().map(this::keyFile).toList();
    }

    /** Keeps the seatings that the hosts know, which another copy of the folder may have signed. */
    public void learn(View shown, Predicate<Address> hasCaughtUp) throws Problem {
        if (!seats.learn(shown, hasCaughtUp).equals(seats)) update(known -> known.learn(shown, hasCaughtUp));
    }

    /** Its first request ousts any host that was replaced as seized. */
    public Operator operator(RpcTransport network) throws IOException {
        var hosts = new GroupClient(network, new MailFormat(seats.held().group()), seats.held(), List.of());
        Introductions.make(hosts, seats);
        return new Operator(hosts, Warrant.sign(root, Days.of(network.now()) + 2));
    }

    /** It reads the folder anew under a lock, since a monitor's {@code status} must not write over a replacement. */
    private void update(Update update) throws Problem {
        try (Closeable _ = LockFile.tryLock(folder.resolve("lock")).orElseThrow(this::busy)) {
            seats = update.apply(open(folder).seats);
            PrivateFiles.replace(groupFile(folder), toBytes());
            if (Files.exists(folder.resolve(AWAITED))) PrivateFiles.delete(folder.resolve(AWAITED));
        } catch (IOException e) {
            throw Problem.cannot("write to " + folder, e, CHECK_DISK);
        }
    }

    private Problem busy() {
        return new Problem("Another command is changing " + folder + ".", "Run this one again.");
    }

    private byte[] toBytes() {
        var out = new WireWriter().bytes(root.reveal());
        seats.held().write(out);
        seats.write(out);
        return FileFormat.MAIL_GROUP.wrap(out.toBytes());
    }

    private static Seats ofEarlierFolder(Path folder, View held) throws Problem {
        if (Files.notExists(folder.resolve(AWAITED))) return Seats.of(held);
        SeatKey key = HostedStore.readKey(folder.resolve(AWAITED), MailPolicy.PURPOSE);
        return new Seats(
                held, key.view().runOf(key.address()).map(Run::seating).stream().toList(), 0);
    }

    private Path keyFile(Seating seating) {
        return KeyFiles.of(folder, seating.number());
    }

    private Path tokenFile(String name, String suffix) {
        return folder.resolve("tokens").resolve(name + suffix);
    }

    private List<Path> unfoundedMarks() throws IOException {
        try (var files = Files.list(folder)) {
            return files.filter(it -> String.valueOf(it.getFileName()).startsWith(UNFOUNDED))
                    .toList();
        }
    }

    private Path nameFor(Path mark) throws IOException {
        return folder.resolve(
                UNFOUNDED + Integer.toHexString(PrivateFiles.identityOf(mark).hashCode()));
    }

    private Path foundedMark() {
        return folder.resolve("founded");
    }

    private static Path groupFile(Path folder) {
        return folder.resolve("group.key");
    }

    private static void write(Path file, String text) throws IOException {
        PrivateFiles.replace(file, (text + "\n").getBytes(StandardCharsets.ISO_8859_1));
    }
}
