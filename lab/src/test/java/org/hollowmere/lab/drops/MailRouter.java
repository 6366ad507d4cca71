package org.hollowmere.lab.drops;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.lab.drops.MailModel.Reply;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.mail.AmbiguousLabel;
import org.hollowmere.mail.FakeReader;
import org.hollowmere.mail.Mailbox;
import org.hollowmere.mail.MailboxCursor;
import org.hollowmere.mail.Mailboxes;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.Budget;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.mail.MailConverter;
import org.jspecify.annotations.Nullable;

/**
 * A machine with the real {@link Mailboxes}, which it uses as the application socket and the streaming layer do. It tells the
 * {@link MailModel} whatever its reader and its senders hear.
 */
final class MailRouter {
    private static final String NAME = "box";

    private final class Application extends FakeReader {
        final Mailbox mailbox;
        final MailModel.Connection connection = model.connect(machine.name());
        final Map<Stream, String> labels = new HashMap<>();
        final SequencedSet<String> endedLabels = new LinkedHashSet<>();
        final MailboxCursor cursor;
        boolean isOpen;
        long credit;
        int unansweredAcks;

        Application(Mailbox mailbox) {
            this.mailbox = mailbox;
            cursor = mailbox.attach(this);
            mailbox.findReadersLabels(1000, found -> {
                endedLabels.addAll(found);
                isOpen = true;
                cursor.proceed();
            });
        }

        void ack(MailModel.Showing upTo, boolean byId) {
            MailModel.Ack ack = connection.onAck(upTo, byId);
            unansweredAcks++;
            var _ = cursor.ack(byId ? upTo.id() : upTo.stream(), upTo.seq(), failure -> {
                unansweredAcks--;
                if (failure != null) log("fails an ack: " + failure);
                Reply reply = switch (failure) {
                    case null -> Reply.DONE;
                    case AmbiguousLabel it -> it.awaitsHost() ? Reply.UNPROVEN : Reply.REFUSED;
                    default -> Reply.FAILED;
                };
                ack.onAnswered(reply);
                boolean goesById = upTo.seq() % 2 == 0 && !upTo.id().equals(MailModel.NO_ID);
                if (reply == Reply.UNPROVEN && goesById) withReader(reader -> reader.ack(upTo, true));
            });
        }

        @Override
        public boolean wantsMessages() {
            return isOpen && credit > 0;
        }

        @Override
        public boolean onStoredMessage(StoredMessage stored, boolean again, Runnable putBack) {
            if (credit == 0) return false;
            credit--;
            StoredMessage.Posting posting = Objects.requireNonNull(stored.posting());
            connection.onShown(
                    new String(stored.data(), StandardCharsets.US_ASCII).trim(),
                    stored.stream(),
                    posting.streamId(),
                    stored.seq(),
                    again,
                    posting.followsGap());
            return true;
        }

        @Override
        public void onStopped(StorageFailure why) {
            log("stops its reader: " + why.kind());
            detach();
        }

        @Override
        public @Nullable Object labelOf(Stream stream) {
            return labels.get(stream);
        }
    }

    /** A stream to the mailbox's address. It ends with the run that it has reached. */
    final class Inflow {
        private final String name = model.newStream();
        private final List<MailModel.Copy> sent = new ArrayList<>();
        private final Destination.@Nullable Listener mailbox = loop.listener;
        private final Stream stream;
        private @Nullable Application asker;
        private boolean isAborted;
        private boolean isGivenUp;

        /** Messages that the network has yet to bring, while it holds them up. */
        private @Nullable List<Runnable> heldUp;

        /** That of its first message. */
        byte[] header = {};

        Inflow(Address from, boolean isAnswer) {
            stream = SimLoop.stub(
                    Stream.class, Map.of("peer", _ -> from, "ack", this::onReceipt, "abort", this::onAbort));
            log("is reached by " + name);
            Application reader = application;
            if (!isAnswer || reader == null || !reader.isOpen) return;
            // The reader counts from 1, as every copy of its program does.
            asker = reader;
            int label = 1;
            while (!reader.endedLabels.add(String.valueOf(label)) || !reader.cursor.takeLabel(String.valueOf(label)))
                label++;
            // The socket forgets the oldest, so the reader comes to use that again.
            while (reader.endedLabels.size() > machine.bound("ended labels", Integer.MAX_VALUE, 1))
                reader.endedLabels.removeFirst();
            reader.labels.put(stream, String.valueOf(label));
            reader.connection.onAsked(String.valueOf(label), name);
        }

        @SuppressWarnings("ReferenceEquality")
        boolean isOpen() {
            return !isAborted && mailbox != null && mailbox == loop.listener && (asker == null || asker == application);
        }

        void send(MailModel.Copy copy, int size) {
            long seq = sent.size();
            long deadline = loop.now() + 45_000;
            sent.add(copy);
            model.onQueued(copy, name, MailModel.NEVER);
            var message = new Message(Arrays.copyOf(Bytes.ascii(copy.text), size), Bytes.ascii(copy.mail.key), header);
            Runnable arrive = () -> loop.execute(() -> {
                if (isOpen()) Objects.requireNonNull(mailbox).onMessage(stream, seq, message, deadline);
            });
            if (heldUp == null) arrive.run();
            else heldUp.add(arrive);
        }

        /** What is sent from now on arrives only when the result is run. */
        Runnable holdUp() {
            var arrivals = new ArrayList<Runnable>();
            heldUp = arrivals;
            return () -> {
                heldUp = null;
                arrivals.forEach(Runnable::run);
            };
        }

        /** Its sender hears no more receipts, though the mailbox goes on with what it has. */
        void giveUp() {
            isGivenUp = true;
        }

        private boolean onReceipt(Object[] arguments) {
            if (isAborted || isGivenUp) return true;
            for (MailModel.Copy copy : sent.subList(0, Math.toIntExact((Long) arguments[0]) + 1))
                if (copy.storedUntil == 0) model.onStored(copy, MailModel.NEVER);
            return true;
        }

        private boolean onAbort(Object[] arguments) {
            log("aborts " + name + ": " + arguments[0]);
            isAborted = true;
            return true;
        }
    }

    final SimMachine machine;

    private final World world;
    private final MailModel model;
    private final DataDirectory directory;
    private final Path file;
    private SimLoop loop;
    private Mailboxes mailboxes;
    private @Nullable Application application;
    private boolean isBusy;

    MailRouter(World world, MailModel model, Seed keys) throws Exception {
        this(world, model, keys, world.newMachine());
    }

    /** With whatever is on that machine's disk. */
    MailRouter(World world, MailModel model, Seed keys, SimMachine machine) throws Exception {
        this.world = world;
        this.model = model;
        this.machine = machine;
        directory = new DataDirectory(machine.disk().folder());
        file = directory.mailFile(NAME);
        directory.adoptDestinationKeys(NAME, keys);
        loop = new SimLoop(world, machine);
        mailboxes = restore(loop);
    }

    void kill() {
        model.onKilled(machine.name());
        machine.kill();
    }

    void restart() {
        kill();
        application = null;
        isBusy = false;
        loop = new SimLoop(world, machine);
        mailboxes = restore(loop);
    }

    /** Whether some of its mail is on its own disk. */
    boolean hasFile() {
        return Files.exists(file);
    }

    List<String> warnings() {
        return mailboxes.warnings();
    }

    boolean hasReader() {
        return application != null && application.isOpen;
    }

    /** Whether each of its application's requests has been answered. */
    boolean isIdle() {
        return !isBusy && (application == null || (application.isOpen && application.unansweredAcks == 0));
    }

    MailModel.Connection connection() {
        return Objects.requireNonNull(application).connection;
    }

    void open(Placement where) {
        request("opens " + where.getClass().getSimpleName(), () -> beginOpen(where));
    }

    private void beginOpen(Placement where) {
        mailboxes.open(
                NAME,
                where,
                mailbox -> {
                    isBusy = false;
                    application = new Application(mailbox);
                },
                this::onRefused);
    }

    /** Waits until a new reader has been shown all that there is. */
    MailModel.Connection readAll(Token token) throws IOException {
        model.check(tryToOpen(token), "not opened", machine.name());
        return readOn();
    }

    boolean tryToOpen(Token token) throws IOException {
        open(new Placement.Hosts(token));
        world.await("an open", this::isIdle);
        return hasReader();
    }

    /** Waits until the reader has been shown all that there is. */
    MailModel.Connection readOn() throws IOException {
        MailModel.Connection reader = connection();
        grant(Integer.MAX_VALUE);
        for (int shown = -1; shown < reader.shown.size(); world.sleep(40)) shown = reader.shown.size();
        return reader;
    }

    void leave() {
        request("leaves", () -> isBusy = false);
    }

    /** @param andOpen for an {@code open} that is pipelined behind it */
    void delete(@Nullable Placement andOpen) {
        request("deletes", () -> {
            MailModel.Deletion deletion = model.onDeleting(machine.name(), !hasFile());
            mailboxes.delete(
                    NAME,
                    () -> {
                        isBusy &= andOpen != null;
                        deletion.onAnswered(Reply.DONE);
                    },
                    failure -> {
                        if (andOpen == null) onRefused(failure);
                        deletion.onAnswered(failure instanceof Mailboxes.NotEmpty ? Reply.REFUSED : Reply.FAILED);
                    });
            if (andOpen != null) beginOpen(andOpen);
        });
    }

    void grant(int messages) {
        withReader(reader -> {
            reader.credit += messages;
            reader.cursor.proceed();
        });
    }

    /** Under its label. If that needs a host that is not heard, it goes by the stream's id, but only for every other {@code seq}. */
    void ack(MailModel.Showing upTo) {
        withReader(reader -> {
            if (reader.connection.canMean(upTo)) reader.ack(upTo, false);
        });
    }

    Runnable delayNextJob() {
        return loop.delayNextJob();
    }

    void noticeTwin() {
        SimLoop run = loop;
        run.execute(() -> {
            if (run.listener != null) run.listener.onDuplicate();
        });
    }

    private Mailboxes restore(SimLoop run) {
        var restored = new Mailboxes(
                run, run.newWorker(), run.newWorker(), directory, 1 << 20, new Budget(64 << 20), new MailConverter());
        run.execute(() -> {
            try {
                restored.restore();
            } catch (Problem e) {
                throw new IllegalStateException(e);
            }
        });
        return restored;
    }

    private void request(String what, Runnable action) {
        if (isBusy) return;
        isBusy = true;
        loop.execute(() -> {
            log(what);
            detach();
            action.run();
        });
    }

    private void withReader(Consumer<Application> action) {
        loop.execute(() -> {
            if (application != null && application.isOpen) action.accept(application);
        });
    }

    private void detach() {
        if (application != null) application.mailbox.detach();
        application = null;
    }

    private void onRefused(Exception failure) {
        if (failure instanceof RuntimeException bug) throw bug;
        isBusy = false;
        log("fails: " + failure);
    }

    private void log(String event) {
        model.log(machine.name() + " " + event);
    }
}
