package org.hollowmere.newsroom.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Days;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.platform.Platform;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.PrivateFiles;

/**
 * The administrator's folder, which needs no network and should be kept away from one: the root key, the hosts' keys,
 * the roster and the invitation.
 */
public final class Administration {
    public static final int DEFAULT_RETENTION_DAYS = 30;
    public static final int DEFAULT_ROSTER_DAYS = 35;

    private static final String ROOT_KEY = "root.key";
    private static final Pattern HOST_FILE = Pattern.compile("host-(\\d+)\\.key");

    private final Path folder;
    private final Seed root;
    private final int today;
    private Roster roster;

    private Administration(Path folder, Seed root, Roster roster, int today) {
        this.folder = folder;
        this.root = root;
        this.roster = roster;
        this.today = today;
    }

    /** Makes a root key, and keys for some hosts. */
    public static Administration create(Path folder, String name, int hosts, int retentionDays, int today)
            throws Problem {
        if (Files.exists(folder.resolve(ROOT_KEY))) {
            throw new Problem("There is a newsroom in " + folder + " already.", "Choose another --dir.");
        }
        var random = Platform.current().random();
        Seed root = Seed.generate(random);
        List<Seed> seeds = IntStream.range(0, Math.clamp(hosts, 0, Roster.MAX_HOSTS + 1))
                .mapToObj(_ -> Seed.generate(random))
                .toList();
        List<Address> addresses = seeds.stream()
                .map(seed -> seed.address(Platform.current().crypto()))
                .toList();
        var terms = new Roster.Terms(
                1, today + DEFAULT_ROSTER_DAYS, retentionDays, Roster.FormerRetention.NONE, name, addresses, List.of());
        var administration = new Administration(folder, root, sign(root, terms), today);
        try {
            for (int i = 0; i < seeds.size(); i++) administration.writeHostKey(i + 1, seeds.get(i));
            administration.saveRoster();
            administration.invite(List.of());
            PrivateFiles.createAnywhere(folder.resolve(ROOT_KEY), FileFormat.ROOT_KEY.wrap(root.reveal()));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
        return administration;
    }

    public static Administration open(Path folder, int today) throws Problem {
        try {
            byte[] key = FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(folder.resolve(ROOT_KEY)));
            Seed root = Encoding.whole(key, in -> new Seed(in.bytes(Seed.SIZE)));
            Roster roster = readRoster(folder.resolve("roster"));
            if (!roster.newsroom().equals(NewsroomId.of(root))) throw new Malformed("it did not sign the roster");
            return new Administration(folder, root, roster, today);
        } catch (IOException e) {
            throw cannotUse(folder, e);
        } catch (Malformed e) {
            throw new Problem(
                    "The root key in " + folder + " is wrong: " + e.getMessage() + ".", "Restore it from a backup.");
        }
    }

    public static Roster readRoster(Path file) throws Problem {
        try {
            return Encoding.whole(Files.readAllBytes(file), Roster::read);
        } catch (IOException e) {
            throw Problem.cannot("read the roster " + file, e, "It is the file `roster` in the newsroom's folder.");
        } catch (Malformed e) {
            throw new Problem(file + " is not a roster: " + e.getMessage() + ".", "Copy it again.");
        }
    }

    public Roster roster() {
        return roster;
    }

    public Path rosterFile() {
        return folder.resolve("roster");
    }

    public Path invitationFile() {
        return folder.resolve("invitation");
    }

    public Path qrCodeFile() {
        return folder.resolve("invitation.svg");
    }

    public Path pageFile() {
        return folder.resolve("tips.html");
    }

    /** Writes a page for the newsroom's web site, from the invitation as it is. {@code download} may be empty. */
    public void writePage(String download) throws Problem {
        Invitation invitation = Invitations.fromLinkOrFile(invitationFile().toString());
        try {
            PrivateFiles.replace(
                    pageFile(),
                    TipsPage.render(roster.terms().name(), invitation, download).getBytes(UTF_8));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
    }

    public Path hostFile(int number) {
        return folder.resolve("host-" + number + ".key");
    }

    /** The addresses of the roster's hosts, by their numbers. */
    public Map<Integer, Address> hosts() throws Problem {
        var hosts = new TreeMap<>(allHosts());
        hosts.values().retainAll(roster.terms().hosts());
        return hosts;
    }

    /** Returns the new host's number. A number is never used twice, so an old key is never mistaken for a new. */
    public int addHost() throws Problem {
        int number = allHosts().keySet().stream().reduce(0, Math::max) + 1;
        Seed seed = Seed.generate(Platform.current().random());
        var hosts = new ArrayList<>(roster.terms().hosts());
        hosts.add(seed.address(Platform.current().crypto()));
        roster = next(hosts, roster.terms().journalists());
        try {
            writeHostKey(number, seed);
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
        saveRoster();
        return number;
    }

    public void removeHost(int number) throws Problem {
        var hosts = new ArrayList<>(roster.terms().hosts());
        if (!hosts.remove(allHosts().get(number))) {
            throw new Problem("There is no host " + number + ".", "`hollowmere newsroom show` lists them.");
        }
        roster = next(hosts, roster.terms().journalists());
        saveRoster();
    }

    public void addJournalist(Journalist journalist) throws Problem {
        var journalists = new ArrayList<>(roster.terms().journalists());
        if (journalists.stream().anyMatch(other -> other.name().equals(journalist.name()))) {
            throw new Problem(
                    journalist.name() + " is in the roster already.", "To replace their key, remove them first.");
        }
        journalists.add(journalist);
        roster = next(roster.terms().hosts(), journalists);
        saveRoster();
    }

    public void removeJournalist(String name) throws Problem {
        var journalists = new ArrayList<>(roster.terms().journalists());
        if (!journalists.removeIf(journalist -> journalist.name().equals(name))) {
            throw new Problem("Nobody is called " + name + ".", "`hollowmere newsroom show` lists the journalists.");
        }
        roster = next(roster.terms().hosts(), journalists);
        saveRoster();
    }

    public void renew(int days, int retentionDays) throws Problem {
        Roster.Terms old = roster.terms();
        roster = sign(
                root,
                new Roster.Terms(
                        old.number() + 1,
                        today + days,
                        retentionDays,
                        old.formerFor(retentionDays, today),
                        old.name(),
                        old.hosts(),
                        old.journalists()));
        saveRoster();
    }

    /** Writes the invitation for the present hosts, as a link and as a QR code. */
    public Invitation invite(List<String> routers) throws Problem {
        if (routers.size() > Invitation.MAX_ROUTERS) {
            throw new Problem("An invitation names at most " + Invitation.MAX_ROUTERS + " routers.", "Name fewer.");
        }
        var invitation = new Invitation(roster.newsroom(), roster.terms().number(), roster.terms().hosts(), routers);
        try {
            PrivateFiles.replace(invitationFile(), Bytes.ascii(invitation.link() + "\n"));
            PrivateFiles.replace(qrCodeFile(), Bytes.ascii(QrCodes.svg(invitation.link())));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
        return invitation;
    }

    /** Gives a roster to the hosts, and returns those that have it. It needs no key. */
    public static Set<Address> publish(Roster roster, HostGroup hosts) throws Problem {
        int today = Days.of(hosts.now());
        if (roster.terms().expires() <= today) {
            throw new Problem(
                    "This roster has been out of date since "
                            + LocalDate.ofEpochDay(roster.terms().expires())
                            + ", so it was not published: nobody could have written.",
                    "By the network's clock it is " + LocalDate.ofEpochDay(today)
                            + ". Check the date on the computer that signs, and run `hollowmere newsroom renew` there.");
        }
        var request = new Request.PutDirectory(new KeyDirectory(roster, List.of()));
        Set<Address> told =
                hosts.askAll(host -> host.ask(request, Response.Done.class)).keySet();
        Roster newest = hosts.directory(0).roster();
        if (!Arrays.equals(newest.signature(), roster.signature())) {
            throw new Problem(
                    "The hosts have roster " + newest.terms().number() + ", which this one does not replace.",
                    "Use the newest copy of the newsroom's folder, or run `hollowmere newsroom renew` until its number"
                            + " is higher.");
        }
        return told;
    }

    /** Any change also renews the roster, but never shortens it. */
    private Roster next(List<Address> hosts, List<Journalist> journalists) throws Problem {
        Roster.Terms old = roster.terms();
        int expires = Math.max(old.expires(), today + DEFAULT_ROSTER_DAYS);
        return sign(
                root,
                new Roster.Terms(
                        old.number() + 1, expires, old.retentionDays(), old.former(), old.name(), hosts, journalists));
    }

    private static Roster sign(Seed root, Roster.Terms terms) throws Problem {
        try {
            return Roster.sign(root, terms);
        } catch (Malformed e) {
            throw new Problem("That roster is not valid: " + e.getMessage() + ".", "Nothing was changed.");
        }
    }

    private void saveRoster() throws Problem {
        try {
            PrivateFiles.replace(rosterFile(), Encoding.bytesOf(roster::write));
        } catch (IOException e) {
            throw cannotUse(folder, e);
        }
    }

    private void writeHostKey(int number, Seed seed) throws IOException {
        PrivateFiles.replace(hostFile(number), Bytes.ascii(new HostKey(seed, roster).revealText() + "\n"));
    }

    private Map<Integer, Address> allHosts() throws Problem {
        var hosts = new HashMap<Integer, Address>();
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Matcher name = HOST_FILE.matcher(String.valueOf(file.getFileName()));
                if (!name.matches()) continue;
                hosts.put(
                        Integer.parseInt(name.group(1)),
                        HostKey.parse(Files.readString(file, ISO_8859_1)).address());
            }
            return hosts;
        } catch (IOException e) {
            throw cannotUse(folder, e);
        } catch (Malformed e) {
            throw new Problem(
                    "A host key in " + folder + " is damaged: " + e.getMessage() + ".", "Restore it from a backup.");
        }
    }

    private static Problem cannotUse(Path folder, IOException cause) {
        return Problem.cannot(
                "use the newsroom's folder " + folder,
                cause,
                "Check --dir, or make one with `hollowmere newsroom init`.");
    }
}
