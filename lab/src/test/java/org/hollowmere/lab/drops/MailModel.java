package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.hollowmere.daemon.mail.box.StoredMessage;

/** What docs/application-socket.md says of a mailbox, judged only by what its senders and readers are told. */
final class MailModel {
    private static final long NEVER = Long.MAX_VALUE;

    /** With all its resends. */
    static final class Mail {
        final String key;
        int copies;
        boolean isStored;
        boolean mayBeAcknowledged;
        /** Its key was deleted with the mailbox. */
        boolean isForgotten;

        long shownAt = NEVER;
        long acknowledgedAt = NEVER;

        Mail(String key) {
            this.key = key;
        }
    }

    record Showing(Connection connection, String stream, long seq, Mail mail) {
        /** What its reader means by an ack of it. */
        List<Mail> andEarlier() {
            return connection.shown.stream()
                    .filter(it -> it.stream.equals(stream) && it.seq <= seq)
                    .map(Showing::mail)
                    .toList();
        }
    }

    final class Connection {
        final List<Showing> shown = new ArrayList<>();
        /** The texts of the answers on each stream that this reader has opened. */
        final Map<String, Set<String>> answers = new HashMap<>();

        private final long openedAt = ++clock;

        void onShown(StoredMessage message, String text, boolean again) {
            Mail mail = Objects.requireNonNull(byText.get(text));
            log("connection " + openedAt + " is shown " + text + " " + mail.key + " as " + message.stream() + "/"
                    + message.seq());
            for (Showing before : shown) {
                check(mail.isForgotten || before.mail != mail, "shown twice", text);
                check(!before.stream.equals(message.stream()) || before.seq < message.seq(), "out of order", text);
            }
            check(mail.isForgotten || mail.acknowledgedAt > openedAt, "shown after its ack", text);
            check(mail.isForgotten || again || mail.shownAt > openedAt, "not marked again", text);
            check(answers.getOrDefault(message.stream(), Set.of(text)).contains(text), "under another's label", text);
            mail.shownAt = Math.min(mail.shownAt, ++clock);
            shown.add(new Showing(this, message.stream(), message.seq(), mail));
        }

        void checkHasSeenAll() {
            byText.forEach((text, mail) -> check(
                    !mail.isStored || mail.mayBeAcknowledged || shown.stream().anyMatch(it -> it.mail == mail),
                    "lost",
                    text));
        }
    }

    private final World world;
    private final Map<String, Mail> byText = new HashMap<>();
    private final StringBuilder history = new StringBuilder();
    private long clock;

    MailModel(World world) {
        this.world = world;
    }

    void onSent(String text, Mail mail) {
        log("sent " + text + " " + mail.key);
        byText.put(text, mail);
        mail.copies++;
    }

    void onStored(String text) {
        Objects.requireNonNull(byText.get(text)).isStored = true;
    }

    void onAckSent(Showing upTo) {
        upTo.andEarlier().forEach(mail -> mail.mayBeAcknowledged = true);
    }

    /** The exception is journal/bugs/passed-over-copy-comes-again.md. */
    void onAckAnswered(Showing upTo, Connection on) {
        for (Mail mail : upTo.andEarlier()) {
            if (mail == upTo.mail || mail.copies == 1 || on == upTo.connection)
                mail.acknowledgedAt = Math.min(mail.acknowledgedAt, ++clock);
        }
    }

    void onDeleting() {
        log("deleting");
        byText.values().forEach(mail -> mail.isForgotten |= !mail.key.isEmpty());
    }

    void log(String event) {
        history.append('\n').append(world.now() % 100_000_000).append(' ').append(event);
    }

    void check(boolean holds, String otherwise, String subject) {
        assertThat(holds)
                .withFailMessage(() -> otherwise + ": " + subject + history)
                .isTrue();
    }
}
