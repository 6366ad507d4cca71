package org.hollowmere.lab.drops;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.jspecify.annotations.Nullable;

/** What docs/application-socket.md says of a mailbox, judged only by what its senders and readers are told. */
final class MailModel {
    static final long KEY_MILLIS = Duration.ofDays(7).toMillis();

    private static final long KEY_OUTLASTS_LETTER_MILLIS = Duration.ofDays(1).toMillis();
    private static final long NEVER = Long.MAX_VALUE;

    /** A message with all its resends. */
    static final class Mail {
        final String key;
        final long firstSentAt;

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

        long expiresAt = NEVER;

        /** Those before it on its stream to the mailbox's address. */
        List<Copy> before = List.of();

        Copy(String text, Mail mail) {
            this.text = text;
            this.mail = mail;
        }
    }

    record Showing(Connection connection, String stream, long seq, Copy copy, long at) {}

    /** A stream that a reader has opened. */
    private record Question(Connection asker, String label, List<Copy> answers) {}

    final class Connection {
        final List<Showing> shown = new ArrayList<>();

        private final String router;
        private final long openedAt = ++clock;

        private final long openedAtMillis = world.now();

        /** A mailbox that has been deleted remembers no labels. */
        private boolean mayBeForgotten;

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
            for (Copy earlier : copy.before) {
                boolean isDue = earlier.mail.key.isEmpty() && acks.stream().noneMatch(it -> it.mayName(earlier.mail));
                check(!isDue || shown.stream().anyMatch(it -> it.copy == earlier), "skipped", earlier.text);
            }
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
            shown.add(new Showing(this, message.stream(), message.seq(), copy, clock));
        }

        void onAsked(String label, List<Copy> answers) {
            log(this + " asks under " + label);
            questions.add(new Question(this, label, answers));
            for (Ack ack : acks) if (!ack.isDone) ack.consider(questions.getLast());
        }

        /**
         * No program means another connection's stream by a label of its own that it is using here. And if two connections at
         * once are shown a label, an ack on either is for its own showing.
         */
        boolean canMean(Showing other) {
            if (equals(other.connection) || StreamLabels.isRouters(other.stream)) return true;
            return questions.stream().noneMatch(it -> it.asker.equals(this) && it.label.equals(other.stream))
                    && (other.connection.shown.stream()
                                    .anyMatch(it -> it.stream.equals(other.stream) && it.at < openedAt)
                            || shown.stream().noneMatch(it -> it.stream.equals(other.stream)));
        }

        void checkHasSeenAll() {
            for (Copy copy : byText.values()) {
                check(!isOwed(copy) || shown.stream().anyMatch(it -> it.copy.mail == copy.mail), "lost", copy.text);
            }
        }

        @Override
        public String toString() {
            return router + "#" + openedAt;
        }

        private List<Mail> upTo(Showing last) {
            return showingsUpTo(last).stream().map(it -> it.copy.mail).toList();
        }

        private List<Showing> showingsUpTo(Showing last) {
            return shown.stream()
                    .filter(it -> it.stream.equals(last.stream) && it.seq <= last.seq)
                    .toList();
        }
    }

    /** It means what its reader was shown of that stream, on the connection of the showing and on its own. */
    final class Ack {
        private final Showing upTo;
        private final Connection on;

        private final List<Question> successors = new ArrayList<>();
        private boolean isDone;
        private final List<Mail> meant = new ArrayList<>();

        Ack(Showing upTo, Connection on) {
            this.upTo = upTo;
            this.on = on;
            log(this + " is sent");
            acks.add(this);
            meant.addAll(upTo.connection.upTo(upTo));
            if (StreamLabels.isRouters(upTo.stream)) meant.addAll(on.upTo(upTo));
            questions.forEach(this::consider);
        }

        private void consider(Question question) {
            if (mayHaveTakenLabel(question)) successors.add(question);
        }

        boolean mayName(Mail mail) {
            return meant.contains(mail)
                    || successors.stream()
                            .flatMap(it -> it.answers.stream().limit(upTo.seq + 1))
                            .anyMatch(it -> it.mail == mail);
        }

        void onAnswered(@Nullable Exception failure) {
            log(this + (failure == null ? " is done" : " fails: " + failure));
            if (failure == null) {
                isDone = true;
                for (Showing it : upTo.connection.showingsUpTo(upTo)) {
                    // One that has expired unacknowledged is replaced by its resend. Its own ack counts while its key
                    // lasts.
                    if (it.copy.expiresAt <= world.now() - (it.equals(upTo) ? KEY_OUTLASTS_LETTER_MILLIS : 0)) continue;
                    it.copy.mail.acknowledgedAt = Math.min(it.copy.mail.acknowledgedAt, ++clock);
                }
            } else if (!(failure instanceof StorageFailure)) {
                long uses = questions.stream()
                        .filter(it -> it.label.equals(upTo.stream))
                        .count();
                check(uses > 1 && !on.equals(upTo.connection), "refused", toString());
                acks.remove(this);
            }
        }

        @Override
        public String toString() {
            return on + "'s ack of " + upTo.stream + "/" + upTo.seq + " from " + upTo.connection;
        }

        /** A label is remembered for seven days, and until the mailbox is deleted. */
        private boolean mayHaveTakenLabel(Question later) {
            Connection first = upTo.connection;
            if (!later.label.equals(upTo.stream) || on.equals(first)) return false;
            return first.mayBeForgotten || !deletions.isEmpty() || world.now() - first.openedAtMillis > KEY_MILLIS;
        }
    }

    /** A request to delete the mailbox, which erases its keys unless it is refused as not empty. */
    final class Deletion {
        private final BooleanSupplier isAtWork;

        private final List<Copy> stored =
                byText.values().stream().filter(it -> it.storedUntil > 0).toList();

        Deletion(BooleanSupplier isAtWork) {
            this.isAtWork = isAtWork;
            deletions.add(this);
        }

        void onDone(boolean hasDrop) {
            for (Copy copy : stored)
                check(!isOwed(copy) || (!hasDrop && copy.expiresAt != NEVER), "deleted with its mail", copy.text);
            onEnded(true);
        }

        void onEnded(boolean mayHaveErased) {
            if (!deletions.remove(this) || !mayHaveErased) return;
            log("the keys may be erased");
            connections.forEach(it -> it.mayBeForgotten = true);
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

    private boolean isOwed(Copy copy) {
        return copy.storedUntil > world.now() && acks.stream().noneMatch(it -> it.mayName(copy.mail));
    }

    private boolean mayBeForgotten(Mail mail) {
        return mail.isForgotten || (!mail.key.isEmpty() && !deletions.isEmpty());
    }
}
