package org.hollowmere.daemon.api;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.bytes.OwnSlots;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.daemon.serve.Sites;
import org.hollowmere.mail.Mailbox;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.Budget;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.ReaderFile;
import org.hollowmere.node.store.SiteKeys;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** Interprets and dispatches the requests of one connection. */
final class ApiSession {
    private static final Set<String> OPEN_A_DESTINATION = Set.of("open", "serve", "lookup", "ping");

    private final Services services;
    private final OutputQueue outputQueue;
    private final long sendWindow;
    private final Runnable onUnblocked;
    private final Runnable hangUp;
    private final BooleanSupplier hasInputEnded;
    private final LabelledStreams labelledStreams;
    private final LookupAndPing lookupAndPing;
    private final ReaderRequests readers;
    private @Nullable PendingOpen pendingOpen;
    private @Nullable DestinationBinding binding;
    private Sites.@Nullable Offer offer;
    private boolean readingLabels;
    private boolean findingReturnPath;

    ApiSession(
            Services services,
            OutputQueue outputQueue,
            Budget waitingSends,
            Runnable onUnblocked,
            Runnable hangUp,
            BooleanSupplier hasInputEnded) {
        this.services = services;
        this.outputQueue = outputQueue;
        sendWindow = waitingSends.limit();
        this.onUnblocked = onUnblocked;
        this.hangUp = hangUp;
        this.hasInputEnded = hasInputEnded;
        labelledStreams = new LabelledStreams(services.loop().whileOnline(), outputQueue, waitingSends);
        readers = new ReaderRequests(services);
        lookupAndPing = new LookupAndPing(services.loop());
    }

    /** Requests that are pipelined behind an {@code open} wait for what it needs from the disk, but no longer. */
    boolean canTakeRequests() {
        return !waitsForDisk() && labelledStreams.canTakeMore();
    }

    /** Whether requests wait only for an {@code open} that is still at the disk, and has not been answered. */
    boolean isLoading() {
        return waitsForDisk() && pendingOpen != null && !pendingOpen.isAnswered();
    }

    void onRequest(ApiRequest request) {
        ApiReply reply = request.reply();
        try {
            String op = request.text("op");
            if (OPEN_A_DESTINATION.contains(op) && !services.role().mayHaveDestinations()) throw Rejection.relayOnly();
            switch (op) {
                case "send" -> send(request);
                case "ack" -> ack(request);
                case "credit" -> credit(request);
                case "fetch" -> mailboxReader().fetch(reply);
                case "close" -> labelledStreams.close(request.label(), binding(), reply);
                case "open" -> open(request);
                case "serve" -> serve(request);
                case "delete_mailbox" ->
                    services.mailboxes().delete(name(request), reply::ok, e -> reply.reject(Rejection.of(e)));
                case "lookup" -> lookupAndPing.lookup(request, binding == null ? null : binding.destination());
                case "ping" -> lookupAndPing.ping(request);
                case "invite" -> readers.invite(name(request), reader(request), reply);
                case "revoke" -> readers.revoke(name(request), reader(request), reply);
                case "readers" -> readers.list(name(request), reply);
                case "wake" -> {
                    sleep().wake();
                    reply.ok();
                }
                case "status" -> reply.ok(StatusReport.of(services));
                case "network_file" -> takeNetworkFile(request);
                case "relay_records" -> relayRecords(reply);
                default ->
                    throw Rejection.badRequest(
                            "\"op\" must be open, send, ack, credit, fetch, close, serve, invite, revoke, readers, delete_mailbox, lookup, ping, wake, status, network_file or relay_records.");
            }
        } catch (Rejection rejection) {
            reply.reject(rejection);
        }
    }

    void onFlushed() {
        if (binding != null) binding.onFlushed();
    }

    void close() {
        releaseDestination();
        lookupAndPing.close();
    }

    private boolean waitsForDisk() {
        return readingLabels || findingReturnPath || (pendingOpen != null && binding == null && offer == null);
    }

    /** Later requests wait while a mailbox looks up where an answer goes. */
    private void send(ApiRequest request) throws Rejection {
        String answered =
                request.label(request.has("answers") ? "answers" : "stream").toString();
        boolean mayOpenAnswer =
                request.has("answers") || (StreamLabels.isRouters(answered) && labelledStreams.named(answered) == null);
        if (!(binding instanceof MailboxBinding reader) || !mayOpenAnswer || reader.knowsReturnPathOf(answered)) {
            sendNow(request);
            return;
        }
        Consumer<@Nullable Rejection> goOn = failure -> {
            findingReturnPath = false;
            try {
                if (failure != null) throw failure;
                if (binding != reader) throw Rejection.of(Reason.NOT_READY);
                sendNow(request);
            } catch (Rejection rejection) {
                request.reply().reject(rejection);
            }
            onUnblocked.run();
        };
        findingReturnPath = true;
        reader.findReturnPathOf(answered, () -> goOn.accept(null), failure -> goOn.accept(Rejection.of(failure)));
    }

    private void sendNow(ApiRequest request) throws Rejection {
        Optional<SiteInvitation> invitation = request.invitation("to");
        if (invitation.isPresent()) binding().destination().useInvitation(invitation.get());
        Recipient to = request.has("to") ? Recipient.parse(request.text("to")) : null;
        if (invitation.isPresent()) to = new Recipient.PrivateSite(invitation.get());
        String answers = request.has("answers") ? request.label("answers").toString() : null;
        if (answers != null) {
            if (to != null) throw Rejection.badRequest("A send has \"to\" or \"answers\", and not both.");
            to = binding().answerTo(answers);
            if (to == null)
                throw Rejection.badRequest(
                        "\"answers\" must be a stream that this connection has been shown, and has not acknowledged more than 4,096 streams ago.");
        }
        labelledStreams.send(
                request.label(), to, answers, request.series(), request.message(), binding(), request.reply());
    }

    private void ack(ApiRequest request) throws Rejection {
        binding().ack(request.label().toString(), request.count("seq"), request.reply());
    }

    private void credit(ApiRequest request) throws Rejection {
        mailboxReader().grant(request.count("bytes"));
        request.reply().ok();
    }

    private MailboxBinding mailboxReader() throws Rejection {
        if (binding() instanceof MailboxBinding reader) return reader;
        throw Rejection.badRequest("Only a mailbox takes credit, or fetches.");
    }

    private void takeNetworkFile(ApiRequest request) throws Rejection {
        Router router = services.loop().router();
        if (!router.clock().isSynchronised()) throw Rejection.of(Reason.NOT_READY);
        try {
            var file = NetworkFile.parse(request.text("file").getBytes(StandardCharsets.UTF_8), new SodiumCrypto());
            router.networkFile().offer(file, router.networkTime());
            request.reply().ok(StatusReport.describe(file));
        } catch (Malformed e) {
            throw Rejection.badRequest("The network file is refused: " + e.getMessage() + ".");
        }
    }

    private void relayRecords(ApiReply reply) throws Rejection {
        if (!services.testnet()) throw Rejection.badRequest("A router shows its records only under --testnet.");
        reply.ok("records", services.loop().router().relayRecords());
    }

    private void open(ApiRequest request) throws Rejection {
        if (pendingOpen != null)
            throw Rejection.badRequest("A connection holds one destination. Make another connection.");
        boolean mailbox = request.flag("mailbox", false);
        boolean publish = request.flag("publish", true);
        long credit = request.has("credit") ? request.count("credit") : Long.MAX_VALUE;
        String name = request.has("name") ? name(request) : null;
        if (mailbox && name == null) throw Rejection.badRequest("A mailbox needs a name.");

        if (name != null && request.has("secret"))
            throw Rejection.badRequest("An \"open\" has \"name\" or \"secret\", and not both.");
        Address expected = request.has("address") ? request.address("address") : null;
        if (name == null && expected != null) throw Rejection.badRequest("\"address\" needs \"name\".");
        Seed throwaway = request.has("secret") ? request.seed("secret") : Seed.generate(new SecureRandom());

        OwnSlots slot = request.slot();
        if (slot.shared() && mailbox) {
            throw Rejection.badRequest(
                    "A mailbox cannot have a slot, since one router must see all its mail to store each message once."
                            + " To outlive this router, give it \"hosts\".");
        }
        if (slot.shared() && (name == null || !publish)) {
            throw Rejection.badRequest("A destination with a slot needs a name, and must publish.");
        }
        Placement placement = placement(request, mailbox);
        if (sleep().isEnabled() && (mailbox ? request.flag("one_copy", false) : publish)) throw Rejection.sleeps();

        var attempt = new PendingOpen(
                request.reply(), sendWindow, services.loop().whileOnline(), this::whyLate, this::releaseDestination);
        pendingOpen = attempt;
        if (name == null) {
            bindDirect(attempt, new SiteKeys(throwaway, null), publish, slot);
            return;
        }
        Placement where = request.has("publish") ? new Placement.Publishing(placement, publish) : placement;
        Runnable bind = mailbox
                ? () -> openMailbox(name, where, attempt, credit)
                : () -> withKeysOf(name, attempt, keys -> bindDirect(attempt, keys, publish, slot));
        if (expected == null) bind.run();
        else ifNameHas(expected, name, attempt, bind);
    }

    /** It writes nothing, so the right keys can still be imported. */
    private void ifNameHas(Address expected, String name, PendingOpen attempt, Runnable bind) {
        DataDirectory directory = services.directory();
        Consumer<Boolean> onRead = isRight -> {
            if (!isRight) attempt.fail(Rejection.wrongKeys());
            else if (!attempt.isAnswered()) bind.run();
        };
        services.disk()
                .run(
                        () -> directory.hasKeys(name)
                                && directory
                                        .savedKeys(name)
                                        .address(new SodiumCrypto())
                                        .equals(expected),
                        onRead,
                        failure -> attempt.fail(Rejection.of(failure)));
    }

    private void serve(ApiRequest request) throws Rejection {
        if (pendingOpen != null)
            throw Rejection.badRequest("A connection holds one destination. Make another connection.");
        if (sleep().isEnabled()) throw Rejection.sleeps();
        Service service;
        try {
            service =
                    Service.parse(request.text("name"), request.text("target")).inSlot(request.slot());
        } catch (Problem e) {
            throw Rejection.badRequest(e.what() + " " + e.hint());
        }
        var attempt = new PendingOpen(
                request.reply(), sendWindow, services.loop().whileOnline(), this::whyLate, this::releaseDestination);
        pendingOpen = attempt;
        withKeysOf(service.name(), attempt, keys -> offerSite(attempt, keys, service));
    }

    private static String name(ApiRequest request) throws Rejection {
        try {
            return DataDirectory.checkName(request.text("name"));
        } catch (Problem e) {
            throw Rejection.badRequest(e.what() + " " + e.hint());
        }
    }

    private static String reader(ApiRequest request) throws Rejection {
        try {
            return ReaderFile.checkReader(request.text("reader"));
        } catch (Problem e) {
            throw Rejection.of(e);
        }
    }

    private static Placement placement(ApiRequest request, boolean mailbox) throws Rejection {
        boolean oneCopy = request.flag("one_copy", false);
        boolean hosts = request.has("hosts");
        if (!mailbox && (hosts || oneCopy))
            throw Rejection.badRequest("\"hosts\" and \"one_copy\" need \"mailbox\": true.");
        if (hosts && oneCopy) throw Rejection.badRequest("A mailbox has \"hosts\" or \"one_copy\", and not both.");
        if (!hosts && request.flag("salvage", false)) return new Placement.Salvage();
        if (!hosts) return oneCopy ? Placement.ONE_COPY : Placement.AS_BEFORE;
        try {
            return new Placement.Hosts(Token.parse(request.text("hosts")));
        } catch (Malformed e) {
            throw Rejection.badRequest("\"hosts\" is not a token: " + e.getMessage()
                    + ". Give the text that `hollowmere mail-hosts token` wrote.");
        }
    }

    private void withKeysOf(String name, PendingOpen attempt, Consumer<SiteKeys> use) {
        Consumer<SiteKeys> onRead = keys -> {
            if (services.mailboxes().isLoading(name)) attempt.fail(nameOfAMailbox());
            else use.accept(keys);
        };
        services.disk().run(() -> keysOf(name), onRead, failure -> attempt.fail(Rejection.of(failure)));
    }

    private static Rejection nameOfAMailbox() {
        return Rejection.inUse("That name is a mailbox. Open it as one, or choose another name.");
    }

    private SiteKeys keysOf(String name) throws Problem, Rejection {
        if (services.directory().isMailbox(name)) throw nameOfAMailbox();
        return SiteKeys.load(services.directory(), name);
    }

    private void bindDirect(PendingOpen attempt, SiteKeys keys, boolean publish, OwnSlots slot) {
        if (attempt.isAnswered()) return;
        try {
            if (services.loop().destinations().isOpen(keys.seed())) attempt.fail(Rejection.taken());
            else
                binding = new DirectBinding(
                        services.loop(),
                        keys.seed(),
                        publish,
                        attempt,
                        labelledStreams,
                        outputQueue,
                        services.forDrops());
            if (binding != null) slot.applyTo(binding.destination());
            if (binding != null) keys.restrict(binding.destination());
        } catch (Refused e) {
            attempt.fail(Rejection.of(e.reason()));
        }
        onUnblocked.run();
    }

    private void offerSite(PendingOpen attempt, SiteKeys keys, Service service) {
        if (attempt.isAnswered()) return;
        try {
            if (services.sites().isTaken(keys.seed(), service)) attempt.fail(Rejection.siteTaken());
            else offer = services.sites().offer(keys.seed(), service, attempt::succeed);
            if (offer != null) keys.restrict(offer.destination());
        } catch (Refused e) {
            attempt.fail(Rejection.of(e.reason()));
        }
        onUnblocked.run();
    }

    /** A reader that has left, or only shut its output, goes after the others that have waited for the mailbox to load. */
    private void openMailbox(String name, Placement placement, PendingOpen attempt, long credit) {
        Consumer<Exception> fail = failure -> attempt.fail(Rejection.of(failure));
        Consumer<Mailbox> bind = mailbox -> bindMailbox(attempt, mailbox, credit);
        Consumer<Mailbox> bindInTurn = mailbox -> {
            if (attempt.isAnswered() || !hasInputEnded.getAsBoolean()) bind.accept(mailbox);
            else services.loop().defer(() -> services.mailboxes().open(name, placement, bind, fail));
        };
        services.mailboxes().open(name, placement, bindInTurn, fail);
    }

    private void bindMailbox(PendingOpen attempt, Mailbox mailbox, long credit) {
        if (attempt.isAnswered()) return;
        if (!hasInputEnded.getAsBoolean()) mailbox.dismissReaderIfGone();
        if (mailbox.hasReader()) {
            attempt.fail(Rejection.taken());
            onUnblocked.run();
            return;
        }
        var reader = new MailboxBinding(
                mailbox,
                mailbox.newOutbox(services.forDrops(), labelledStreams),
                credit,
                services.loop(),
                attempt,
                labelledStreams,
                outputQueue,
                hangUp,
                hasInputEnded);
        binding = reader;
        // If a new stream took the label of stored mail, an ack for one stream could delete the other's messages.
        readingLabels = true;
        mailbox.findReadersLabels(LabelledStreams.REMEMBERED_LABELS, labels -> {
            labels.forEach(labelledStreams::retire);
            readingLabels = false;
            reader.onReadable();
            onUnblocked.run();
        });
    }

    private Sleep sleep() {
        return services.loop().router().sleep();
    }

    private Rejection whyLate() {
        Destination destination = binding != null ? binding.destination() : offer != null ? offer.destination() : null;
        return destination == null ? Rejection.of(Reason.NOT_READY) : Rejection.notReady(destination);
    }

    void refuseWaitingSends() {
        labelledStreams.refuseWaiting();
    }

    private DestinationBinding binding() throws Rejection {
        if (binding == null) throw Rejection.badRequest("Open a destination first, with the op \"open\".");
        return binding;
    }

    private void releaseDestination() {
        if (pendingOpen != null) pendingOpen.abandon();
        labelledStreams.abortAll();
        if (binding != null) binding.close();
        if (offer != null) offer.withdraw();
        pendingOpen = null;
        binding = null;
        offer = null;
        readingLabels = false;
    }
}
