package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.RosterPublication;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.host.NewsroomPolicy;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.store.FakeBootMemory;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.Polling;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.Selection;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** A newsroom with real hosts and desks, on real disks and a {@link FakeTransports}. Hosts are numbered from 1. */
final class FakeNewsroom implements AutoCloseable {
    /** One page, which has only the header. */
    static final int EMPTY_DATABASE_BYTES = 4096;

    static final String PASSPHRASE = "correct horse battery staple";

    final FakeTransports network = new FakeTransports();
    final Invitation invitation;
    final Records records;

    /** Its date is that of the start. It is opened anew whenever {@link #publish} has written to its file. */
    Administration admin;

    private final Path root;
    private final long quota;
    private final Converter converter;
    private final int firstDay;
    private final Map<Integer, NewsroomHost> running = new ConcurrentHashMap<>();
    private final Map<Integer, FakeBootMemory> memories = new ConcurrentHashMap<>();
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

    /** Two or three hosts, which serve and have the roster when this returns. */
    FakeNewsroom(Path root, int hosts, long quota) throws Exception {
        this.root = root;
        this.quota = quota;
        converter = new NewFormatsOnly();
        firstDay = Days.of(network.now());
        admin = Administration.create(root.resolve("admin"), "The Courier", hosts, 30, firstDay);
        invitation = admin.invite(List.of());
        records = new Records(invitation.newsroom());
        // Quicker than a founding over the network.
        for (int number = 1; number <= hosts; number++) {
            var key = new SeatKey(
                    NewsroomRecord.PURPOSE, key(number).seed(), admin.file().seats());
            try (var disk = new Importer(disk(number), key, new NewsroomPolicy(key, quota, () -> {}))) {
                disk.found();
            }
            start(number, key, disk(number), quota);
        }
        awaitCaughtUp();
        publish();
    }

    FakeNewsroom(Path root, int hosts) throws Exception {
        this(root, hosts, 1L << 30);
    }

    /** For folders that are there already. No host runs yet, and the clocks show that day. */
    private FakeNewsroom(Path root, Invitation invitation, Administration admin, int day, Converter converter) {
        this.converter = converter;
        this.root = root;
        this.invitation = invitation;
        this.admin = admin;
        quota = 1L << 30;
        firstDay = day;
        records = new Records(invitation.newsroom());
        network.daysAhead = day - Days.of(network.now());
    }

    static FakeNewsroom notStarted(Path root, Administration admin, int day, Converter converter) throws Problem {
        return new FakeNewsroom(
                root, Invitations.fromLinkOrFile(admin.folder().invitation().toString()), admin, day, converter);
    }

    Path disk(int host) {
        return root.resolve("host-" + host);
    }

    SeatKey key(int host) throws IOException, Malformed {
        return converter.parseHostKey(Files.readString(admin.folder().hostKey(host)));
    }

    NewsroomHost host(int number) {
        return requireNonNull(running.get(number));
    }

    Standing.State state(int number) {
        return host(number).store().standing().state();
    }

    void start(int number) throws IOException, Malformed {
        start(number, quota);
    }

    void start(int number, long quota) throws IOException, Malformed {
        start(number, key(number), disk(number), quota);
    }

    /** The same key on another machine, with an empty disk. It can call, but the first machine still gets all calls. */
    NewsroomHost startDuplicate(int number) throws IOException, Malformed {
        SeatKey key = key(number);
        var host = new NewsroomHost(root.resolve("duplicate"), key, quota, converter, BootMemory.NONE);
        host.start(network.join(key.address()));
        return host;
    }

    /** Switches the first machine off, and sends its calls to the duplicate. */
    void moveTo(int number, NewsroomHost duplicate) throws IOException, Malformed {
        stop(number);
        running.put(number, duplicate);
        network.services.put(key(number).address(), duplicate);
    }

    /** Switches its machine off. */
    void stop(int number) throws IOException, Malformed {
        stopRouter(number);
        memoryOf(number).reboot();
    }

    void stopRouter(int number) throws IOException, Malformed {
        network.services.remove(key(number).address());
        requireNonNull(running.remove(number)).close();
    }

    /** Starts it again with an empty disk. */
    void loseDisk(int number) throws IOException, Malformed {
        if (running.containsKey(number)) stop(number);
        Disks.wipe(disk(number));
        start(number);
    }

    /** Signs a successor, starts it, and returns its number. */
    int replace(int number, Leaving how) throws Exception {
        int successor = admin.replaceHost(Integer.toString(number), how);
        start(successor);
        return successor;
    }

    /** Fails every call to or from that host, until the network's tap is changed. */
    void cutOff(int number) throws IOException, Malformed {
        Address address = key(number).address();
        network.tap = (from, to, _) -> {
            if (from.equals(address) || to.equals(address)) throw new IOException("it is cut off");
        };
    }

    /** Puts something between a host and all who call it. It has the host's key. */
    void tamper(int number, BiFunction<Request, Response, Response> change) throws IOException, Malformed {
        tamperWithEnvelopes(
                number,
                (request, honest) ->
                        new Response.Envelope(honest.standing(), change.apply(request, honest.response())));
    }

    /** The same, for what the host says of itself too. */
    void tamperWithEnvelopes(int number, BiFunction<Request, Response.Envelope, Response.Envelope> change)
            throws IOException, Malformed {
        NewsroomHost host = host(number);
        SeatKey key = key(number);
        network.services.put(key.address(), (caller, request) -> {
            try {
                var honest = Response.Envelope.parse(host.answer(caller, request), key.view(), key.address());
                return change.apply(parse(request), honest).toBytes(key.seed());
            } catch (Malformed e) {
                throw new AssertionError(e);
            }
        });
    }

    Request parse(byte[] request) {
        try {
            return Request.Envelope.parse(
                            request, View.empty(invitation.newsroom().group()))
                    .request();
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    View viewIn(byte[] request) {
        try {
            return Request.Envelope.parse(
                            request, View.empty(invitation.newsroom().group()))
                    .view();
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    /** Gives one host alone a record, with the first proof of work that has the base effort. */
    void putAt(int number, LongFunction<NewsroomRecord> withProof) {
        NewsroomRecord record = LongStream.iterate(0, proof -> proof + 1)
                .mapToObj(withProof)
                .filter(it -> records.paid(it) > 0)
                .findFirst()
                .orElseThrow();
        var put = new Request.Put(new byte[0], List.of(record.toBytes()));
        var _ = host(number)
                .answer(
                        network.join().address(),
                        new Request.Envelope(View.empty(invitation.newsroom().group()), put).toBytes());
    }

    /** What the hosts at the invitation's addresses, or their successors, show to a stranger. One host's answer will do. */
    Roster publishedRoster() throws IOException {
        var found = new ArrayList<NewsroomRecord>();
        try (GroupClient client = client()) {
            var patience = new Patience(Assurance.ALL, Assurance.ONE_HOST, Duration.ofMinutes(1));
            client.readToEnd(
                    Records.directory(0, 0),
                    new byte[0],
                    Cursor.START,
                    _ -> true,
                    patience,
                    page -> page.found().forEach(it -> found.add(records.open(it.entry()))));
        }
        return NewsroomRecord.directoryOf(invitation.newsroom(), found)
                .orElseThrow()
                .roster();
    }

    List<String> publishedJournalists() throws IOException {
        return publishedRoster().terms().journalists().stream()
                .map(Journalist::name)
                .toList();
    }

    /** Until the running hosts that have seats hold the same, chunks included. If every seat's host runs, they must serve too. */
    void awaitCaughtUp() throws Exception {
        Polling.await("the hosts to agree", () -> {
            List<StoreHost> hosts =
                    running.values().stream().map(NewsroomHost::store).toList();
            View view = hosts.stream()
                    .map(host -> host.standing().view())
                    .reduce(View::merge)
                    .orElseThrow();
            List<StoreHost> seated = hosts.stream()
                    .filter(host -> view.runOf(host.address()).isPresent())
                    .toList();
            var disks = new HashSet<Set<List<Object>>>();
            for (StoreHost host : seated) {
                Standing standing = host.standing();
                if (standing.state() == Standing.State.STARTING
                        || !standing.view().equals(view)) return false;
                boolean isCaughtUp = standing.state() == Standing.State.SERVING && standing.hasAllChunks();
                if (seated.size() == view.runs().size() && !isCaughtUp) return false;
                try {
                    disks.add(Set.copyOf(holdingsOf(host, Selection.EVERYTHING).stream()
                            .map(it -> List.<Object>of(it.id(), it.version(), it.chunks()))
                            .toList()));
                } catch (IOException _) {
                    return false; // It has found damage.
                }
            }
            return disks.size() == 1;
        });
    }

    void awaitState(int number, Standing.State state) throws Exception {
        Polling.await("host " + number + " to be " + state, () -> state(number) == state);
    }

    /** Its letters, files and notes, in the order in which it stored them. */
    List<Holding> itemsAt(int number) throws IOException {
        return recordsAt(
                number,
                NewsroomRecord.Kind.LETTER,
                NewsroomRecord.Kind.PROVISIONAL_LETTER,
                NewsroomRecord.Kind.FILES,
                NewsroomRecord.Kind.NOTE);
    }

    List<Holding> recordsAt(int number, NewsroomRecord.Kind... kinds) throws IOException {
        return holdingsOf(host(number).store(), Records.select(List.of(), kinds));
    }

    /** A caller that knows only the invitation, and speaks the store's own protocol. */
    GroupClient client() {
        return new GroupClient(
                network.join(), records, View.empty(invitation.newsroom().group()), invitation.hosts());
    }

    HostGroup dial() {
        return new HostGroup(network.join(), invitation);
    }

    /** A journalist who is in the roster, and has published prekeys. */
    JournalistStore hire(String name) throws Exception {
        Path folder = root.resolve(name);
        admin.addJournalist(CachedStretching.creating(() -> JournalistStore.create(
                folder, PASSPHRASE, name, invitation, new BootstrapOptions(List.of(), true, 1))));
        publish();
        JournalistStore desk = unlock(folder);
        sync(desk);
        return desk;
    }

    JournalistStore unlock(Path folder) throws Problem {
        desks.add(CachedStretching.unlocking(() -> JournalistStore.unlock(folder, PASSPHRASE, converter)));
        return desks.getLast();
    }

    /** Starts hosts 1 to {@code count} on their old disks. An import can take longer than a publication waits. */
    void startAndImport(int count) throws Exception {
        for (int host = 1; host <= count; host++) start(host);
        awaitImports();
    }

    void awaitImports() throws Exception {
        Polling.await(
                "the imports",
                () -> running.keySet().stream()
                        .map(this::disk)
                        .allMatch(disk -> disk.resolve("host.db").toFile().length() <= EMPTY_DATABASE_BYTES
                                && Files.notExists(disk.resolve("host.db.imported"))));
    }

    RosterPublication.Result publish() throws Problem {
        return publish(RosterPublication.Options.NONE);
    }

    RosterPublication.Result publish(RosterPublication.Options options) throws Problem {
        try {
            return RosterPublication.publish(admin.folder().roster(), network.join(), options, converter);
        } finally {
            admin = Administration.open(admin.folder().path(), firstDay);
        }
    }

    /** As the administrator must after two disks are lost. */
    void acceptLoss() throws Exception {
        publish(new RosterPublication.Options(true, Optional.empty()));
        awaitCaughtUp();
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

    SourceSession visitWithoutReading(SourceKeys source) throws Problem {
        HostGroup hosts = dial();
        return new SourceSession(hosts, hosts.viewDirectory(1), source);
    }

    int send(SourceKeys source, String text, Attachment... files) throws Problem {
        return visit(source)
                .send(text, List.of(files), Upload.ProgressListener.NONE)
                .copies();
    }

    /** Sends a tip that two serving hosts must confirm. */
    void confirm(SourceKeys source, String text, Attachment... files) throws Problem {
        assertThat(visit(source)
                        .send(text, List.of(files), Upload.ProgressListener.NONE)
                        .isConfirmed())
                .as("confirmed")
                .isTrue();
    }

    /** A source who is told of a failure has been promised nothing. */
    static boolean isConfirmed(Callable<SourceSession.Sent> sending) throws Exception {
        try {
            return sending.call().isConfirmed();
        } catch (Problem _) {
            return false;
        }
    }

    static boolean warnsOfLoss(String warning) {
        return warning.equals(Text.of("warning_may_have_lost"));
    }

    /** A second tip that links to the same item of files, which a source's program tries never to send. */
    int sendWithFilesOf(Letter first, SourceKeys source, String text) throws Problem {
        HostGroup hosts = dial();
        var second = new Letter(source.thread(), null, 1, 0, first.day(), text, first.attachments(), first.files());
        Item item = SealedLetter.tip(second, source, hosts.directory(1), false, new SecureRandom());
        return HostGroup.copies(Upload.store(hosts, item, Upload.ProgressListener.NONE));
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

    public void releaseOverdue() throws Exception {
        Administration.edit(
                admin.folder().path(),
                Days.of(network.now()),
                it -> it.renewAndReleaseOverdue(
                        Administration.DEFAULT_ROSTER_DAYS, it.roster().terms().retentionDays()));
        publish();
    }

    @Override
    public void close() throws IOException, Malformed {
        desks.forEach(JournalistStore::close);
        for (int number : running.keySet()) stop(number);
    }

    private void start(int number, SeatKey key, Path disk, long quota) throws IOException {
        var host = new NewsroomHost(disk, key, quota, converter, memoryOf(number));
        running.put(number, host);
        network.services.put(key.address(), host);
        host.start(network.join(key.address()));
    }

    private FakeBootMemory memoryOf(int number) {
        return memories.computeIfAbsent(number, _ -> new FakeBootMemory());
    }

    private static List<Holding> holdingsOf(StoreHost host, Selection selection) throws IOException {
        return host.read(disk -> {
            var holdings = new ArrayList<Holding>();
            for (Listed line : disk.list(selection, 0, Integer.MAX_VALUE)) holdings.add(disk.holding(line.id()));
            return holdings;
        });
    }
}
