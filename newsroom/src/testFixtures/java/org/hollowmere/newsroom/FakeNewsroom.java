package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.attachment.Attachment;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.HostStore;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Days;

/** A newsroom with real hosts and desks, on real disks and a {@link FakeTransports}. Hosts are numbered from 1. */
final class FakeNewsroom implements AutoCloseable {
    static final String PASSPHRASE = "correct horse battery staple";

    final FakeTransports network = new FakeTransports();
    final Administration admin;
    final Invitation invitation;

    private final Path root;
    private final long quota;
    private final Map<Integer, NewsroomHost> running = new ConcurrentHashMap<>();
    private final List<JournalistStore> desks = new ArrayList<>();

    record InMemory(String name, byte[] bytes) implements Attachment {
        static InMemory random(String name, int length) {
            return new InMemory(name, Bytes.random(new SplittableRandom(length), length));
        }

        @Override
        public long length() {
            return bytes.length;
        }

        @Override
        public byte[] read(long offset, int length) {
            return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
        }
    }

    FakeNewsroom(Path root, int hosts, long quota) throws Exception {
        this.root = root;
        this.quota = quota;
        admin = Administration.create(root.resolve("admin"), "The Courier", hosts, 30, Days.of(network.now()));
        invitation = admin.invite(List.of());
        for (int number = 1; number <= hosts; number++) start(number);
        if (hosts > 1) awaitCaughtUp();
    }

    FakeNewsroom(Path root, int hosts) throws Exception {
        this(root, hosts, 1L << 30);
    }

    Path disk(int host) {
        return root.resolve("host-" + host);
    }

    HostKey key(int host) throws IOException, Malformed {
        return HostKey.parse(Files.readString(admin.hostFile(host)));
    }

    NewsroomHost host(int number) {
        return requireNonNull(running.get(number));
    }

    void start(int number) throws IOException, Malformed {
        start(number, quota);
    }

    void start(int number, long quota) throws IOException, Malformed {
        HostKey key = key(number);
        var host = new NewsroomHost(key, new HostStore(disk(number), invitation.newsroom()), quota);
        running.put(number, host);
        network.services.put(key.address(), host);
        host.start(network.join(key.address()));
    }

    /** The same key on another machine, with an empty disk. It can call, but the first machine still gets all calls. */
    NewsroomHost startDuplicate(int number) throws IOException, Malformed {
        HostKey key = key(number);
        var host = new NewsroomHost(key, new HostStore(root.resolve("duplicate"), invitation.newsroom()), quota);
        host.start(network.join(key.address()));
        return host;
    }

    /** Switches the first machine off, and sends its calls to the duplicate. */
    void moveTo(int number, NewsroomHost duplicate) throws IOException, Malformed {
        stop(number);
        running.put(number, duplicate);
        network.services.put(key(number).address(), duplicate);
    }

    void stop(int number) throws IOException, Malformed {
        network.services.remove(key(number).address());
        requireNonNull(running.remove(number)).close();
    }

    /** Puts something between a host and all who call it. */
    void tamper(int number, BiFunction<Request, Response, Response> change) throws IOException, Malformed {
        NewsroomHost host = host(number);
        network.services.put(key(number).address(), (caller, request) -> {
            try {
                Response honest = Response.parse(host.answer(caller, request), invitation.newsroom());
                return change.apply(parse(request), honest).toBytes();
            } catch (Malformed e) {
                throw new AssertionError(e);
            }
        });
    }

    Request parse(byte[] request) {
        try {
            return Request.parse(request, invitation.newsroom());
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    /** Until every running host has all that the others have, chunks included. */
    void awaitCaughtUp() throws Exception {
        Polling.await("the hosts to agree", () -> {
            var logs = new HashSet<Set<Object>>();
            for (int number : running.keySet()) {
                if (!(askAsPeer(number) instanceof Response.Listing page)) return false;
                if (running.size() == admin.hosts().size() && page.freshness() != Freshness.CAUGHT_UP) return false;
                var log = new HashSet<Object>(page.entries());
                page.deletions()
                        .forEach(deletion -> log.add(deletion.tombstone().item(invitation.newsroom())));
                log.add(page.directoryDigest());
                logs.add(log);
            }
            return logs.size() == 1;
        });
    }

    List<Response.Listing.Entry> itemsAt(int number) throws Exception {
        return listingAt(number).entries();
    }

    Response.Listing listingAt(int number) throws Exception {
        return (Response.Listing) askAsPeer(number);
    }

    HostGroup dial() {
        return new HostGroup(network.join(), invitation);
    }

    /** A journalist who is in the roster, and has published prekeys. */
    JournalistStore hire(String name) throws Exception {
        Path folder = root.resolve(name);
        admin.addJournalist(
                JournalistStore.create(folder, PASSPHRASE, name, invitation, new BootstrapOptions(List.of(), true, 1)));
        publish();
        JournalistStore desk = unlock(folder);
        sync(desk);
        return desk;
    }

    JournalistStore unlock(Path folder) throws Problem {
        desks.add(JournalistStore.unlock(folder, PASSPHRASE));
        return desks.getLast();
    }

    void publish() throws Problem {
        Publication.give(admin.roster(), dial());
        if (admin.roster().terms().hosts().size() == 1) vouch();
    }

    /** Tells the only host that its roster is the newest, as {@code publish} does. */
    void vouch() throws Problem {
        var request = new Request.CatchUp(admin.history().permits().getFirst());
        var _ = dial().ask(admin.roster().terms().hosts(), host -> host.ask(request, Response.Done.class));
    }

    HostSync connect(JournalistStore desk) throws Problem {
        return new HostSync(desk, dial());
    }

    /** Fetches letters and files, and lists the threads, as {@code desk list} does. Returns the warnings. */
    List<String> sync(JournalistStore desk) throws Problem {
        HostSync exchange = connect(desk);
        var warnings = new ArrayList<>(exchange.sync());
        warnings.addAll(exchange.download(Upload.ProgressListener.NONE));
        desk.inbox().onListed(desk.inbox().threads());
        return warnings;
    }

    /** Skips Argon2id, which takes a second for each phrase. */
    SourceKeys newSource() {
        return new SourceKeys(invitation.newsroom(), Seed.generate(new SecureRandom()));
    }

    /** A visit that knows nothing of earlier ones but the keys. */
    SourceSession visit(SourceKeys source) throws Problem {
        HostGroup hosts = dial();
        var visit = new SourceSession(hosts, hosts.viewDirectory(1).requireConclusive(), source);
        visit.read();
        return visit;
    }

    int send(SourceKeys source, String text, Attachment... files) throws Problem {
        return visit(source)
                .send(text, List.of(files), Upload.ProgressListener.NONE)
                .copies();
    }

    /** A second tip that links to the same item of files, which a source's program tries never to send. */
    int sendWithFilesOf(Letter first, SourceKeys source, String text) throws Problem {
        HostGroup hosts = dial();
        var second = new Letter(source.thread(), null, 1, 0, first.day(), text, first.attachments(), first.files());
        Item item = SealedLetter.tip(second, source, hosts.directory(1), false, new SecureRandom());
        return Upload.store(hosts, item, Upload.ProgressListener.NONE);
    }

    List<String> replies(SourceKeys source) throws Problem {
        return visit(source).read().replies().stream()
                .map(reply -> reply.from() + ": " + reply.letter().text())
                .toList();
    }

    static List<String> texts(JournalistStore desk) throws IOException {
        var texts = new ArrayList<String>();
        for (ThreadSummary thread : desk.inbox().threads()) {
            desk.inbox()
                    .letters(thread.id())
                    .forEach(stored -> texts.add(stored.letter().text()));
        }
        return texts;
    }

    /** The first attachment of the thread's first letter. */
    static byte[] attachment(JournalistStore desk, SourceKeys source) throws IOException {
        var bytes = new ByteArrayOutputStream();
        desk.attachments()
                .copy(desk.inbox().letters(source.thread().id()).getFirst().letter(), 0, bytes);
        return bytes.toByteArray();
    }

    @Override
    public void close() throws IOException, Malformed {
        desks.forEach(JournalistStore::close);
        for (int number : running.keySet()) stop(number);
    }

    private Response askAsPeer(int number) throws Exception {
        Address self = key(number).address();
        Address peer = admin.roster().terms().hosts().stream()
                .filter(address -> !address.equals(self))
                .findFirst()
                .orElseThrow();
        return Response.parse(
                host(number).answer(peer, new Request.ListAll(Cursor.START).toBytes()), invitation.newsroom());
    }
}
