package org.hollowmere.lab.drops;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.hollowmere.daemon.mail.box.StorageFailure;
import org.hollowmere.daemon.mail.box.StoredMessage;
import org.jspecify.annotations.Nullable;

/** What docs/application-socket.md says of a mailbox, judged only by what its senders and readers are told. */
final class MailModel {
    private static final long NEVER = Long.MAX_VALUE;

    /** A message with all its resends. */
    static final class Mail {
        final String key;
        final long firstSentAt;

        /** The acks that may have named it. */
        int acks;

        /** Its key was deleted with the mailbox. */
        boolean isForgotten;

        long shownAt = NEVER;
        long acknowledgedAt = NEVER;

        Mail(String key, long firstSentAt) {
            this.key = key;
            this.firstSentAt = firstSentAt;
        }
    }

    /** One sending of it. */
    static final class Copy {
        final String text;
        final Mail mail;

        /** As its receipt says, or 0. */
        long storedUntil;

        Copy(String text, Mail mail) {
            this.text = text;
            this.mail = mail;
        }
    }

    record Showing(Connection connection, String stream, long seq, Copy copy) {}

    /** A stream that a reader has opened. */
    private record Question(Connection asker, String label, long at, List<Copy> answers) {}

    final class Connection {
        final List<Showing> shown = new ArrayList<>();

        private final String router;
        private final long openedAt = ++clock;

        private Connection(String router) {
            this.router = router;
        }

        void onShown(StoredMessage message, boolean again) {
            String text = new String(message.data(), StandardCharsets.US_ASCII).trim();
            Copy copy = Objects.requireNonNull(byText.get(text));
            Mail mail = copy.mail;
            log(this + " is shown " + text + " " + mail.key + " as " + message.stream() + "/" + message.seq());
            for (Showing before : shown)
                check(!before.stream.equals(message.stream()) || before.seq < message.seq(), "out of order", text);
            for (Question it : questions) {
                boolean hasLabel = it.asker.equals(this) && it.label.equals(message.stream());
                check(!hasLabel || it.answers.contains(copy), "under another's label", text);
                check(
                        hasLabel || !it.asker.equals(this) || !it.answers.contains(copy) || !mail.key.isEmpty(),
                        "not under its label",
                        text);
            }
            if (!mayBeForgotten(mail)) {
                check(shown.stream().noneMatch(it -> it.copy.mail == mail), "shown twice", text);
                check(mail.acknowledgedAt > openedAt, "shown after its ack", text);
                check(again || mail.shownAt > openedAt, "not marked again", text);
            }
            mail.shownAt = Math.min(mail.shownAt, ++clock);
            shown.add(new Showing(this, message.stream(), message.seq(), copy));
        }

        void onAsked(String label, List<Copy> answers) {
            log(this + " asks under " + label);
            questions.add(new Question(this, label, ++clock, answers));
        }

        void checkHasSeenAll() {
            for (Copy copy : byText.values()) {
                boolean isOwed = copy.storedUntil > world.now() && copy.mail.acks == 0;
                check(!isOwed || shown.stream().anyMatch(it -> it.copy.mail == copy.mail), "lost", copy.text);
            }
        }

        @Override
        public String toString() {
            return router + "#" + openedAt;
        }

        private List<Mail> upTo(Showing last) {
            return shown.stream()
                    .filter(it -> it.stream.equals(last.stream) && it.seq <= last.seq)
                    .map(it -> it.copy.mail)
                    .toList();
        }
    }

    /** It means what its reader was shown of that stream, on the connection of the showing and on its own. */
    final class Ack {
        private final Showing upTo;
        private final Connection on;
        private final long sentAt = ++clock;
        private final List<Mail> mayName = new ArrayList<>();

        Ack(Showing upTo, Connection on) {
            this.upTo = upTo;
            this.on = on;
            log(this + " is sent");
            acks.add(this);
            mayName.addAll(upTo.connection.upTo(upTo));
            mayName.addAll(on.upTo(upTo));
            for (Question later : questions) {
                if (!on.equals(upTo.connection)
                        && later.at < on.openedAt
                        && acks.stream()
                                .anyMatch(it -> it.hasFreedLabelFor(later) && it.upTo.stream.equals(upTo.stream)))
                    later.answers.stream().limit(upTo.seq + 1).forEach(it -> mayName.add(it.mail));
            }
            mayName.forEach(mail -> mail.acks++);
        }

        void onAnswered(@Nullable Exception failure) {
            log(this + (failure == null ? " is done" : " fails: " + failure));
            if (failure == null) {
                for (Mail mail : upTo.connection.upTo(upTo))
                    mail.acknowledgedAt = Math.min(mail.acknowledgedAt, ++clock);
            } else if (!(failure instanceof StorageFailure)) {
                long uses = questions.stream()
                        .filter(it -> it.label.equals(upTo.stream))
                        .count();
                check(uses > 1 && !on.equals(upTo.connection), "refused", toString());
                mayName.forEach(mail -> mail.acks--);
            }
        }

        @Override
        public String toString() {
            return on + "'s ack of " + upTo.stream + "/" + upTo.seq + " from " + upTo.connection;
        }

        /** A label that is used again where it was acknowledged names the new stream. */
        private boolean hasFreedLabelFor(Question later) {
            return later.label.equals(upTo.stream) && later.asker.router.equals(on.router) && later.at > sentAt;
        }
    }

    /** A request to delete the mailbox, which erases its keys unless it is refused as not empty. */
    final class Deletion {
        private final BooleanSupplier isAtWork;

        Deletion(BooleanSupplier isAtWork) {
            this.isAtWork = isAtWork;
            deletions.add(this);
        }

        void onEnded(boolean mayHaveErased) {
            if (!deletions.remove(this) || !mayHaveErased) return;
            log("the keys may be erased");
            byText.values().forEach(copy -> copy.mail.isForgotten |= !copy.mail.key.isEmpty());
        }
    }

    final List<Connection> connections = new ArrayList<>();

    private final World world;
    private final Map<String, Copy> byText = new LinkedHashMap<>();
    private final List<Question> questions = new ArrayList<>();
    private final List<Ack> acks = new ArrayList<>();
    private final List<Deletion> deletions = new ArrayList<>();
    private final StringBuilder history = new StringBuilder();
    private long clock;

    MailModel(World world) {
        this.world = world;
    }

    Connection connect(String router) {
        connections.add(new Connection(router));
        log(connections.getLast() + " connects");
        return connections.getLast();
    }

    Copy onSent(String text, Mail mail) {
        for (Deletion it : List.copyOf(deletions)) if (!it.isAtWork.getAsBoolean()) it.onEnded(true);
        log("sent " + text + " " + mail.key);
        var copy = new Copy(text, mail);
        byText.put(text, copy);
        return copy;
    }

    void onStored(Copy copy, long until) {
        log(copy.text + " is stored");
        copy.storedUntil = until;
    }

    void log(String event) {
        history.append('\n')
                .append(world.scheduler.now() / 1_000_000)
                .append(' ')
                .append(event);
    }

    void check(boolean holds, String otherwise, String subject) {
        if (!holds) throw new AssertionError(otherwise + ": " + subject + history);
    }

    private boolean mayBeForgotten(Mail mail) {
        return mail.isForgotten || (!mail.key.isEmpty() && !deletions.isEmpty());
    }
}
