package org.hollowmere.daemon.mail.hosts;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.daemon.mail.drop.DropFormat;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * The operator's folder for one group of mail hosts. It has the root key, the newest seatings that it knows, the hosts' key
 * files, and the tokens that it has issued. Only the first cannot be made again.
 */
public final class GroupFolder {
    public record Tenant(String name, long quotaBytes, Tag account, List<Tag> dropAccounts, boolean isRevoked) {}

    private static final String TOKEN_SUFFIX = ".token";
    private static final String REVOKED_SUFFIX = ".revoked";
    private static final String CHECK_DISK = "Check that the folder belongs to you, and that its disk has free space.";

    private final Path folder;
    private final Seed root;
    private View view;

    private GroupFolder(Path folder, Seed root, View view) {
        this.folder = folder;
        this.root = root;
        this.view = view;
    }

    public static boolean exists(Path folder) {
        return Files.exists(groupFile(folder));
    }

    /** The group's own file comes last, so a folder that a crash has left without it is begun again. */
    public static GroupFolder create(Path folder) throws Problem {
        Seed root = Seed.generate(Platform.current().random());
        List<SeatKey> keys = SeatKey.found(MailPolicy.PURPOSE, root, Seating.SEATS);
        var group = new GroupFolder(folder, root, keys.getFirst().view());
        try {
            if (Files.exists(group.foundedMark()))
                throw new Problem(
                        folder + " has lost its file group.key.", "Restore it from a backup, or choose another --dir.");
            for (int seat = 0; seat < keys.size(); seat++)
                write(group.hostFile(seat), keys.get(seat).revealText());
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
            return new GroupFolder(folder, root, in.end(View.read(in, View.empty(GroupId.of(root)))));
        } catch (IOException e) {
            throw Problem.cannot("read " + groupFile(folder), e, CHECK_DISK);
        } catch (Malformed e) {
            throw new Problem(groupFile(folder) + " is damaged: " + e.getMessage() + ".", "Restore it from a backup.");
        }
    }

    public List<Seating> seatings() {
        return view.seatings();
    }

    /** The key file of the seat's present holder, counting seats from 0. */
    public Path hostFile(int seat) {
        return keyFile(seatings().get(seat));
    }

    /** Whether its hosts have ever served. They must then never be founded again, which would hide the loss of their disks. */
    public boolean isFounded() {
        return Files.exists(foundedMark());
    }

    public void markFounded() throws Problem {
        try {
            PrivateFiles.replace(foundedMark(), new byte[0]);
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
            write(file, Token.issue(root, view, name, quotaBytes).revealText());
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
        if (!Revocation.publish(root, name, hosts, limit))
            throw new Problem(
                    "Fewer than two hosts have confirmed it.", "Run this command again once the group is open.");
        try {
            PrivateFiles.replace(tokenFile(name, REVOKED_SUFFIX), new byte[0]);
        } catch (IOException e) {
            throw Problem.cannot("note in " + folder + " that the token is revoked", e, CHECK_DISK);
        }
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
     * nobody is told before the new one starts, unless the old one is {@code seized}.
     */
    public Path replace(int seat, boolean seized) throws Problem {
        try {
            Optional<SeatKey> awaited = awaited();
            View known = awaited.map(key -> view.merge(key.view())).orElse(view);
            if (!seized
                    && awaited.isPresent()
                    && known.runOf(awaited.get().address())
                            .filter(run -> run.seating().seat() != seat)
                            .isPresent()) {
                throw new Problem(
                        "The last new host is not known to serve yet, and replacing two at once would close the group.",
                        "Start it, and run `hollowmere mail-hosts status` until all three serve.");
            }
            SeatKey key = SeatKey.replacing(MailPolicy.PURPOSE, root, known, seat, !seized);
            Path file = keyFile(key.view().seatings().get(seat));
            write(awaitedFile(), key.revealText());
            if (seized) learn(key.view());
            write(file, key.revealText());
            return file;
        } catch (IOException e) {
            throw Problem.cannot("write to " + folder, e, CHECK_DISK);
        }
    }

    /** All three serve, so a new host that is among them has caught up. */
    public void onAllServing() throws Problem {
        try {
            if (awaited().filter(key -> view.runOf(key.address()).isPresent()).isPresent())
                PrivateFiles.delete(awaitedFile());
        } catch (IOException e) {
            throw Problem.cannot("write to " + folder, e, CHECK_DISK);
        }
    }

    /** Keeps the seatings that the hosts know, which another copy of the folder may have signed. */
    public void learn(View other) throws Problem {
        View merged = View.of(view.group(), view.merge(other).seatings());
        if (merged.equals(view)) return;
        view = merged;
        try {
            PrivateFiles.replace(groupFile(folder), toBytes());
        } catch (IOException e) {
            throw Problem.cannot("write " + groupFile(folder), e, CHECK_DISK);
        }
    }

    public Operator operator(RpcTransport network) throws IOException {
        var hosts = new GroupClient(network, new MailFormat(view.group()), view, List.of());
        return new Operator(hosts, Warrant.sign(root, Days.of(network.now()) + 2));
    }

    private byte[] toBytes() {
        var out = new WireWriter().bytes(root.reveal());
        view.write(out);
        return FileFormat.MAIL_GROUP.wrap(out.toBytes());
    }

    private Optional<SeatKey> awaited() throws Problem {
        return Files.exists(awaitedFile())
                ? Optional.of(HostedStore.readKey(awaitedFile(), MailPolicy.PURPOSE))
                : Optional.empty();
    }

    /** The key of the newest host, until that is known to serve. */
    private Path awaitedFile() {
        return folder.resolve("awaited");
    }

    private Path keyFile(Seating seating) {
        return folder.resolve("host-" + seating.number() + ".key");
    }

    private Path tokenFile(String name, String suffix) {
        return folder.resolve("tokens").resolve(name + suffix);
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
