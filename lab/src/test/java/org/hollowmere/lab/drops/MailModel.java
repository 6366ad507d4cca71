package org.hollowmere.lab.drops;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * What docs/application-socket.md says of a mailbox, judged only by what its senders and readers are told. It knows nothing of the
 * code. Each event is also a line of its history, from which {@link MailHistory} can bring another model to the same state.
 */
final class MailModel {
    static final long KEY_MILLIS = Duration.ofDays(7).toMillis();
    static final long NEVER = Long.MAX_VALUE;
    static final String NO_ID = "-";

    private static final long KEY_OUTLASTS_LETTER_MILLIS = Duration.ofDays(1).toMillis();
    private static final long CLOCKS_DIFFER_MILLIS = 10_000;
    private static final Pattern ROUTERS_LABEL = Pattern.compile("in-[0-9a-f]{16}");

    enum Reply {
        DONE,
        /** It may have taken effect. */
        FAILED,
        /** It has had none. */
        REFUSED,
        /** Nor has this ack, for want of the third host. */
        UNPROVEN
    }

    /** Why less is promised of some mail. */
    enum Excuse {
        /** While the honest signer is unheard, a liar can have mail repeated or renamed, or a repeat withheld: see {@link #onHonestHostsHeard}. */
        LIAR,
        /** A failed letter may then be shown from one host, and be gone later. */
        FULL_DISK,
        /** A connection remembers few labels, so it uses them again, and is shown some streams under their ids. */
        FORGETS_LABELS,
        /** An earlier release gave an answer that another router had stored a label of its own, for that connection only. */
        UPGRADE
    }

    /** A message with all its resends. */
    static final class Mail {
        final String key;
        final long firstSentAt;

        private final List<Copy> copies = new ArrayList<>();
        private final List<Showing> showings = new ArrayList<>();

        /** Its key was deleted with the mailbox. */
        private boolean isForgotten;

        private long acknowledgedAt = NEVER;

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

        private long sentAt;
        private long expiresAt = NEVER;
        private boolean isRefused;
        private boolean wasErasedUnread;

        /** The first messages of the streams that withdraw it. */
        private final List<Copy> withdrawnBy = new ArrayList<>();

        /** All that its sender has put on its stream. */
        private List<Copy> stream = List.of(this);

        Copy(String text, Mail mail) {
            this.text = text;
            this.mail = mail;
        }

        private List<Copy> before() {
            return stream.subList(0, stream.indexOf(this));
        }

        /** Whether other streams have put it behind something that follows it here, so that no order suits them all. */
        @SuppressWarnings("ReferenceEquality")
        private boolean isInCycle() {
            var ahead = new ArrayList<>(List.of(mail));
            for (int i = 0; i < ahead.size(); i++)
                for (Copy other : ahead.get(i).copies)
                    for (Copy it : other.stream == stream ? List.<Copy>of() : other.before())
                        if (!ahead.contains(it.mail)) ahead.add(it.mail);
            return stream.stream()
                    .skip(before().size() + 1L)
                    .anyMatch(it -> it.mail != mail && ahead.contains(it.mail));
        }
    }

    /** @param id its stream's, which an earlier release did not tell */
    record Showing(Connection connection, String stream, String id, long seq, Copy copy, boolean gap, long at) {
        private boolean isUnderRoutersLabel() {
            return ROUTERS_LABEL.matcher(stream).matches();
        }
    }

    /** A stream that a reader has opened. */
    private record Question(Connection asker, String label, List<Copy> answers) {}

    final class Connection {
        final List<Showing> shown = new ArrayList<>();

        private final int number = connections.size();
        private final String router;
        private final long openedAt = ++clock;
        private final long openedAtMillis = now.getAsLong();

        /** A mailbox that has been deleted remembers no labels. */
        private boolean mayBeForgotten;

        private Connection(String router) {
            this.router = router;
        }

        void onShown(String text, String label, String id, long seq, boolean again, boolean gap) {
            record("shown", number, text, label, seq, again ? "again" : "new", gap ? "gap" : "-", id);
            check(byText.containsKey(text), "shown though never sent", text);
            Copy copy = copy(text);
            Mail mail = copy.mail;
            var showing = new Showing(this, label, id, seq, copy, gap, ++clock);
            check(!copy.isRefused, "shown though not delivered", text);
            checkOrder(showing);
            checkNotWithdrawn(copy);
            checkLabel(showing);
            if (!mayBeForgotten(mail)) {
                check(mail.showings.stream().noneMatch(it -> it.connection.equals(this)), "shown twice", text);
                if (!mayBeMisled()) checkSteady(showing, again);
            }
            mail.showings.add(showing);
            shown.add(showing);
        }

        private boolean mayBeMisled() {
            return mayLiarMislead(openedAt);
        }

        /** A label names one stream on a connection. That is the one which it has opened, if it has used the label once. */
        private void checkLabel(Showing next) {
            Copy copy = next.copy;
            for (Showing before : shown) {
                boolean isSameLabel = before.stream.equals(next.stream);
                boolean isSameStream = before.id.equals(next.id);
                check(!isSameLabel || isSameStream, "two streams under one label", copy.text);
                check(isSameLabel || !isSameStream || next.id.equals(NO_ID), "one stream under two labels", copy.text);
            }
            List<Question> own =
                    questions.stream().filter(it -> it.asker.equals(this)).toList();
            List<Question> withLabel =
                    own.stream().filter(it -> it.label.equals(next.stream)).toList();
            boolean hadLabel = excuses.contains(Excuse.FORGETS_LABELS)
                    && shown.stream().anyMatch(it -> it.stream.equals(next.stream));
            check(
                    withLabel.isEmpty() || hadLabel || withLabel.stream().anyMatch(it -> it.answers.contains(copy)),
                    "under another's label",
                    copy.text);
            for (Question it : own) {
                boolean isTaken = excuses.contains(Excuse.FORGETS_LABELS) && usesOf(it.label) > 1;
                check(
                        it.label.equals(next.stream)
                                || isTaken
                                || !it.answers.contains(copy)
                                || !copy.mail.key.isEmpty(),
                        "not under its label",
                        copy.text);
            }
        }

        private void checkOrder(Showing next) {
            Copy copy = next.copy;
            for (Showing before : shown)
                check(!before.stream.equals(next.stream) || before.seq < next.seq, "out of order", copy.text);
            for (Copy earlier : copy.before()) {
                if (earlier.mail.showings.stream().anyMatch(it -> it.connection.equals(this))
                        || acks.stream().anyMatch(it -> it.mayName(earlier.mail))) continue;
                if (!earlier.mail.key.isEmpty()) {
                    check(mayBeOvertaken(earlier), "overtaken", earlier.text + " by " + copy.text);
                    continue;
                }
                // A keyed message may be shown alone, and then says nothing of its stream.
                boolean isTold = next.gap || !copy.mail.key.isEmpty() || mayKnowOfGapAfter(earlier);
                check(hasExpired(earlier) && isTold, "skipped", earlier.text);
            }
        }

        /** Unless it has been shown before, it comes ahead of each stream that withdraws it, or never. */
        private void checkNotWithdrawn(Copy copy) {
            if (!copy.mail.showings.isEmpty() || excuses.contains(Excuse.FULL_DISK)) return;
            for (Copy first : copy.withdrawnBy)
                for (Copy later : first.stream)
                    for (Showing it : later.mail.showings) {
                        boolean isKnown = it.connection.equals(this) || (it.at < openedAt && !mayBeMisled());
                        check(
                                it.copy != later || !isKnown,
                                "shown though withdrawn",
                                copy.text + " after " + later.text);
                    }
        }

        private boolean mayKnowOfGapAfter(Copy expired) {
            return shown.stream().anyMatch(it -> it.gap && it.copy.before().contains(expired))
                    || acks.stream().anyMatch(it -> it.upTo.copy.before().contains(expired));
        }

        private void checkSteady(Showing next, boolean again) {
            Copy copy = next.copy;
            Mail mail = copy.mail;
            check(mail.acknowledgedAt > openedAt, "shown after its ack", copy.text);
            check(again || mail.showings.stream().allMatch(it -> it.at > openedAt), "not marked again", copy.text);
            check(
                    !next.gap
                            || copy.before().stream()
                                    .anyMatch(it -> it.storedUntil == 0 || (hasExpired(it) && !wasPassed(it))),
                    "false gap",
                    copy.text);
            if (mail.copies.stream().anyMatch(it -> hasExpired(it) || mayBeLone(it))) return;
            // Its name must be steady all the same.
            boolean mayHaveTwoPicks = mail.showings.stream().anyMatch(it -> it.connection.mayBeMisled());
            for (Showing first : mail.showings) {
                if (first.connection.mayBeMisled()) continue;

                boolean isSame = first.stream.equals(next.stream)
                        || isLabelInDoubt(copy)
                        || (excuses.contains(Excuse.FORGETS_LABELS)
                                && (first.stream.equals(first.id) || next.stream.equals(next.id)))
                        || (first.at <= upgradedAt && first.isUnderRoutersLabel() && !next.isUnderRoutersLabel());
                check((first.copy == copy || mayHaveTwoPicks) && first.seq == next.seq && isSame, "renamed", copy.text);
                check(first.id.equals(next.id) || first.id.equals(NO_ID), "under another id", copy.text);
            }
        }

        /** Whether an ack of it, or of a later message without a key, had its reply before this connection came. */
        private boolean wasPassed(Copy copy) {
            return acks.stream()
                    .anyMatch(it -> it.doneAt < openedAt
                            && it.upTo.copy.mail.key.isEmpty()
                            && (it.upTo.copy == copy || it.upTo.copy.before().contains(copy)));
        }

        void onAsked(String label, String stream) {
            record("asks", number, label, stream);
            questions.add(new Question(this, label, stream(stream)));
            for (Ack ack : acks) if (ack.doneAt == NEVER) ack.consider(questions.getLast());
        }

        /**
         * No program means another connection's stream by a label of its own that it is using here. And if two connections at
         * once are shown a label, an ack on either is for its own showing.
         */
        boolean canMean(Showing other) {
            if (equals(other.connection) || other.isUnderRoutersLabel()) return true;
            return questions.stream().noneMatch(it -> it.asker.equals(this) && it.label.equals(other.stream))
                    && (other.connection.shown.stream()
                                    .anyMatch(it -> it.stream.equals(other.stream) && it.at < openedAt)
                            || shown.stream().noneMatch(it -> it.stream.equals(other.stream)));
        }

        Ack onAck(Showing upTo, boolean byId) {
            record(byId ? "acks-id" : "acks", number, upTo.connection.number, upTo.copy.text, upTo.stream, upTo.seq);
            return new Ack(upTo, this, byId);
        }

        void checkHasSeenAll() {
            byText.values().forEach(this::checkHasSeen);
        }

        private void checkHasSeen(Copy copy) {
            check(
                    !isOwed(copy) || copy.mail.showings.stream().anyMatch(it -> it.connection.equals(this)),
                    "lost",
                    copy.text);
        }

        @Override
        public String toString() {
            return "connection " + number + " at " + router;
        }

        private List<Showing> showingsUpTo(Showing last) {
            return shown.stream()
                    .filter(it -> it.stream.equals(last.stream) && it.seq <= last.seq)
                    .toList();
        }
    }

    /** It means what its reader was shown of that stream, on the connection of the showing and on its own. */
    final class Ack {
        private final int number = sentAcks.size();
        private final Showing upTo;
        private final Connection on;
        private final boolean byId;
        private final List<Question> successors = new ArrayList<>();
        private final List<Mail> meant = new ArrayList<>();
        private long doneAt = NEVER;

        private Ack(Showing upTo, Connection on, boolean byId) {
            this.byId = byId;
            this.upTo = upTo;
            this.on = on;
            acks.add(this);
            sentAcks.add(this);
            upTo.connection.showingsUpTo(upTo).forEach(it -> meant.add(it.copy.mail));
            if (upTo.isUnderRoutersLabel()) on.showingsUpTo(upTo).forEach(it -> meant.add(it.copy.mail));
            for (Showing it : on.shown)
                if (byId && it.id.equals(upTo.id) && it.seq <= upTo.seq) meant.add(it.copy.mail);
            questions.forEach(this::consider);
        }

        void onAnswered(Reply reply) {
            record("answered", number, reply, upTo.copy.text);
            if (reply == Reply.DONE) {
                doneAt = ++clock;
                for (Showing it : mayMeanAnotherStream() ? List.<Showing>of() : upTo.connection.showingsUpTo(upTo)) {
                    // One that has gone unacknowledged is replaced by its resend. Its own ack counts while its key
                    // lasts.
                    boolean mayBeReplaced = it.equals(upTo)
                            ? it.copy.expiresAt <= now.getAsLong() - KEY_OUTLASTS_LETTER_MILLIS + CLOCKS_DIFFER_MILLIS
                            : hasExpired(it.copy) || (mayBeLone(it.copy) && it.copy.mail.copies.size() > 1);
                    if (!mayBeReplaced) it.copy.mail.acknowledgedAt = Math.min(it.copy.mail.acknowledgedAt, doneAt);
                }
            } else if (reply != Reply.FAILED) {
                boolean isInDoubt = reply == Reply.UNPROVEN ? !upTo.isUnderRoutersLabel() : usesOf(upTo.stream) > 1;
                check(isInDoubt && !byId && !isAskers(), "refused", "the ack of " + upTo.copy.text);
                acks.remove(this);
            }
        }

        private boolean isAskers() {
            return on.equals(upTo.connection)
                    && questions.stream().anyMatch(it -> it.asker.equals(on) && it.answers.contains(upTo.copy));
        }

        /** It comes too late, under a label that is used again. */
        private boolean mayMeanAnotherStream() {
            return usesOf(upTo.stream) > 1
                    && !byId
                    && !isAskers()
                    && now.getAsLong() - upTo.connection.openedAtMillis > KEY_MILLIS;
        }

        private void consider(Question question) {
            if (!byId && mayHaveTakenLabel(question)) successors.add(question);
        }

        private boolean mayName(Mail mail) {
            return meant.contains(mail)
                    || successors.stream()
                            .flatMap(it -> it.answers.stream().limit(upTo.seq + 1))
                            .anyMatch(it -> it.mail == mail);
        }

        /** A label is remembered for seven days, and until the mailbox is deleted. */
        private boolean mayHaveTakenLabel(Question later) {
            Connection first = upTo.connection;
            if (!later.label.equals(upTo.stream) || on.equals(first)) return false;
            return first.mayBeForgotten || !deletions.isEmpty() || now.getAsLong() - first.openedAtMillis > KEY_MILLIS;
        }
    }

    /** A request to delete the mailbox, which erases its keys unless it is refused as not empty. */
    final class Deletion {
        private final int number = sentDeletions.size();
        private final String router;
        private final boolean hasDrop;
        private final long sentAt = clock;
        private boolean isKilled;

        private final List<Copy> stored =
                byText.values().stream().filter(it -> it.storedUntil > 0).toList();

        private Deletion(String router, boolean hasDrop) {
            this.router = router;
            this.hasDrop = hasDrop;
            deletions.add(this);
            sentDeletions.add(this);
        }

        void onAnswered(Reply reply) {
            record("deleted", number, reply);
            // A letter that a liar has hidden from it stays owed.
            for (Copy copy : reply == Reply.DONE && !mayLiarMislead(sentAt) ? stored : List.<Copy>of())
                check(!isOwed(copy) || (!hasDrop && copy.expiresAt != NEVER), "deleted with its mail", copy.text);
            end(reply != Reply.REFUSED);
        }

        private void end(boolean mayHaveErased) {
            if (!deletions.remove(this) || !mayHaveErased) return;
            connections.forEach(it -> it.mayBeForgotten = true);
            byText.values().forEach(copy -> copy.mail.isForgotten |= !copy.mail.key.isEmpty());
        }
    }

    final List<Connection> connections = new ArrayList<>();
    final List<Ack> sentAcks = new ArrayList<>();
    final List<Deletion> sentDeletions = new ArrayList<>();

    /** While that release's history is replayed. */
    boolean isOfEarlierRelease;

    private final LongSupplier now;
    private final Map<String, Copy> byText = new LinkedHashMap<>();
    private final Map<String, List<Copy>> streams = new HashMap<>();
    private final List<Question> questions = new ArrayList<>();

    /** Without those that were refused. */
    private final List<Ack> acks = new ArrayList<>();

    /** Those that may be at work. */
    private final List<Deletion> deletions = new ArrayList<>();

    private final List<Excuse> excuses = new ArrayList<>();
    private final StringBuilder history = new StringBuilder();
    private long clock;
    private long upgradedAt;
    private long honestHostsHeardAt = NEVER;

    /** @param now the true time, in Unix milliseconds */
    MailModel(LongSupplier now) {
        this.now = now;
    }

    Connection connect(String router) {
        record("connects", router, connections.size());
        connections.add(new Connection(router));
        return connections.getLast();
    }

    Copy onSent(String text, Mail mail) {
        for (Deletion it : List.copyOf(deletions)) if (it.isKilled) it.end(true);
        record("sent", text, mail.key.isEmpty() ? "-" : mail.key);
        var copy = new Copy(text, mail);
        copy.sentAt = ++clock;
        mail.copies.add(copy);
        byText.put(text, copy);
        return copy;
    }

    /** A name that no stream has had. */
    String newStream() {
        return "s" + history.length();
    }

    /** @param expiresAt {@link #NEVER} unless it goes by drop */
    void onQueued(Copy copy, String stream, long expiresAt) {
        record("queued", copy.text, stream, stream(stream).size(), expiresAt);
        copy.stream = stream(stream);
        copy.stream.add(copy);
        copy.expiresAt = expiresAt;
    }

    void onStored(Copy copy, long until) {
        record("stored", copy.text, until);
        copy.storedUntil = copy.expiresAt = until;
        check(!copy.wasErasedUnread, "confirmed though discarded", copy.text);
    }

    /** @param by the first message of the stream that withdraws it */
    void onWithdrawn(Copy copy, Copy by) {
        log(by.text + " withdraws " + copy.text);
        copy.withdrawnBy.add(by);
    }

    /** A router has asked a host to erase its letter. */
    void onErased(Copy copy) {
        if (acks.stream().anyMatch(it -> it.mayName(copy.mail))) return;
        log(copy.text + " is discarded");
        check(!isOwed(copy), "discarded though confirmed", copy.text);
        copy.wasErasedUnread = true;
    }

    long countDiscarded() {
        return byText.values().stream()
                .filter(it -> it.wasErasedUnread && !it.withdrawnBy.isEmpty())
                .count();
    }

    void onNotDelivered(Copy copy) {
        record("refused", copy.text);
        check(copy.mail.showings.stream().noneMatch(it -> it.copy == copy), "shown though not delivered", copy.text);
        copy.isRefused = true;
    }

    Deletion onDeleting(String router, boolean hasDrop) {
        record("deleting", router, hasDrop);
        return new Deletion(router, hasDrop);
    }

    void onKilled(String router) {
        record("killed", router);
        for (Deletion it : deletions) it.isKilled |= it.router.equals(router);
    }

    void excuse(Excuse excuse) {
        if (excuses.contains(excuse)) return;
        record("excuse", excuse);
        excuses.add(excuse);
        if (excuse == Excuse.UPGRADE) upgradedAt = clock;
    }

    /** From now to the story's end. A liar then excuses nothing on a later connection. */
    void onHonestHostsHeard() {
        if (honestHostsHeardAt != NEVER) return;

        record("heard");
        honestHostsHeardAt = ++clock;
    }

    Copy copy(String text) {
        return requireNonNull(byText.get(text), text);
    }

    List<Copy> copies() {
        return List.copyOf(byText.values());
    }

    /** For people only. */
    void log(String event) {
        record("#", event.replace('\n', ' '));
    }

    String history() {
        return history.toString();
    }

    void check(boolean holds, String otherwise, String subject) {
        if (!holds) throw new AssertionError(otherwise + ": " + subject + "\n" + history);
    }

    private void record(String verb, Object... fields) {
        history.append(now.getAsLong()).append(' ').append(verb);
        for (Object field : fields) history.append(' ').append(field);
        history.append('\n');
    }

    private List<Copy> stream(String name) {
        return streams.computeIfAbsent(name, _ -> new ArrayList<>());
    }

    private boolean mayLiarMislead(long begunAt) {
        return excuses.contains(Excuse.LIAR) && begunAt < honestHostsHeardAt;
    }

    private boolean isOwed(Copy copy) {
        return copy.storedUntil > 0 && !hasExpired(copy) && acks.stream().noneMatch(it -> it.mayName(copy.mail));
    }

    /** Of a keyed message that is unacknowledged, and that a connection has not been shown in any copy. */
    private boolean mayBeOvertaken(Copy copy) {
        Mail mail = copy.mail;
        // Beside a liar, an ack that has passed a repeat can look like the message's own.
        boolean isPassed = acks.stream()
                .filter(it -> it.on.mayBeMisled())
                .flatMap(it -> it.upTo.copy.before().stream())
                .anyMatch(it -> it.mail == mail);
        if (isPassed && !mail.showings.isEmpty()) return true;
        // An earlier release kept no trace of a resend.
        boolean mayBeUnstored = (isOfEarlierRelease || copy.sentAt <= upgradedAt) && mail.copies.getFirst() != copy;
        return mayBeUnstored || hasExpired(copy) || copy.isInCycle();
    }

    private boolean hasExpired(Copy copy) {
        return copy.expiresAt <= now.getAsLong() + CLOCKS_DIFFER_MILLIS;
    }

    /** Whether it has failed, and may be gone though it was shown. An earlier release took failed messages back. */
    private boolean mayBeLone(Copy copy) {
        boolean mayBeVoid = copy.mail.showings.stream().anyMatch(it -> it.copy == copy && it.at <= upgradedAt);
        return copy.storedUntil == 0
                && (excuses.contains(Excuse.FULL_DISK) || mayBeVoid || !copy.withdrawnBy.isEmpty());
    }

    /** Whether it answers under a label that another stream has had too, or that the mailbox may have forgotten. */
    private boolean isLabelInDoubt(Copy answer) {
        return questions.stream()
                .anyMatch(it -> it.answers.contains(answer)
                        && (usesOf(it.label) > 1 || it.asker.mayBeForgotten || !deletions.isEmpty()));
    }

    private long usesOf(String label) {
        return questions.stream().filter(it -> it.label.equals(label)).count();
    }

    private boolean mayBeForgotten(Mail mail) {
        return mail.isForgotten || (!mail.key.isEmpty() && !deletions.isEmpty());
    }
}
