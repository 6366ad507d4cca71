package org.hollowmere.chat;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.client.Json;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.sql.Database;
import org.hollowmere.text.Text;

/** Turns messages into lines for a terminal. A sender's text cannot drive it, or pass for another message. */
record Transcript(ChatFile file) {
    private static final String FORGOTTEN = "someone forgotten";
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm").withZone(ZoneId.systemDefault());

    String describe(History.Message message) throws IOException {
        Contact contact = file.book.get(message.contact());
        boolean isOurs = message.sender() == History.SELF;
        String author = isOurs ? "you" : file.book.get(message.sender()).name();
        String to = isOurs || contact.isGroup()
                ? " to " + contact.name()
                : message.group().isEmpty() ? "" : " to a group that you are not both in";
        String line = "[%d] %s %s%s%s".formatted(message.id(), TIME.format(message.time()), author, to, body(message));
        if (message.gap() != Gap.NONE) {
            String notice = "Something from " + author
                    + (message.gap() == Gap.LOST
                            ? " has expired unread, or is lost."
                            : " is not here. If you did not erase it with /forget, it never came.");
            return message.kind() == Post.Kind.TEXT && message.text().isEmpty() ? notice : notice + "\n" + line;
        }
        String state = isOurs ? state(message) : "";
        return state.isEmpty() ? line : line + "\n    " + state;
    }

    /** For a program, which gets the text as it was written. */
    Map<String, Object> event(String name, History.Message message) throws IOException {
        Contact contact = file.book.get(message.contact());
        Map<String, Object> event = Json.object(
                "event", name,
                "id", message.id(),
                "time", message.time().toEpochMilli(),
                "chat", contact.name(),
                "kind", message.kind().name().toLowerCase(Locale.ROOT));
        if (message.sender() != History.SELF) {
            Contact author = file.book.get(message.sender());
            event.putAll(Json.object("from", author.name(), "address", author.key()));
        }
        if (message.gap() != Gap.NONE) event.put("gap", true);
        if (message.gap() == Gap.LOST_OR_FORGOTTEN) event.put("may_be_forgotten", true);
        switch (message.kind()) {
            case TEXT -> event.put("text", message.text());
            case FILE -> event.putAll(Json.object("name", fileName(message), "whole", message.whole()));
            case MEMBERS, LEAVE -> event.put("description", describe(message));
        }
        return event;
    }

    /** For its first showing. */
    Map<String, Object> eventOfNew(History.Message message) throws IOException {
        Map<String, Object> event = event("message", message);
        file.history.shownOutOfTurn(message).ifPresent(later -> event.put("written_before", later));
        return event;
    }

    /** For its first showing. */
    String describeNew(History.Message message) throws IOException {
        return file.history
                        .shownOutOfTurn(message)
                        .map(later -> "This was written before [" + later + "]:\n")
                        .orElse("")
                + describe(message);
    }

    String describeComing(History.Message unfinished) throws IOException {
        return "[%d] A file from %s is coming."
                .formatted(unfinished.id(), file.book.get(unfinished.sender()).name());
    }

    /** Of one of our own messages. */
    String state(History.Message message) throws IOException {
        var names = new EnumMap<Outbox.State, StringJoiner>(Outbox.State.class);
        Instant until = Instant.MAX;
        for (Outbox.Delivery delivery : file.outbox.of(message)) {
            names.computeIfAbsent(delivery.state(), _ -> new StringJoiner(", "))
                    .add(file.book.get(delivery.person()).name());
            if (delivery.state() == Outbox.State.STORED && delivery.until().isBefore(until)) until = delivery.until();
        }
        var sentences = new StringJoiner(" ");
        for (var people : names.entrySet()) {
            sentences.add(
                    switch (people.getKey()) {
                        case WAITING -> "Not yet confirmed for " + people.getValue() + ".";
                        case STORED -> "Stored for " + people.getValue() + " until " + TIME.format(until) + ".";
                        case RECEIVED -> "Received by " + people.getValue() + ".";
                    });
        }
        return sentences.toString();
    }

    String describe(Contact contact) throws IOException {
        String members =
                file.groups.members(contact).stream().map(Contact::name).collect(Collectors.joining(", "));
        String detail =
                !contact.isGroup() ? contact.key() : members.isEmpty() ? "nobody is in it with you" : "you, " + members;
        return contact.name() + ": " + detail + (contact.blocked() ? " (blocked)" : "");
    }

    /** Only a text follows a colon, so none can pass for a file or a change of members. */
    private String body(History.Message message) throws IOException {
        return switch (message.kind()) {
            case TEXT -> ": " + Text.printable(message.text()).replace("\n", "\n" + Screen.MARGIN);
            case FILE -> ", a file: " + describeFile(message);
            case MEMBERS -> ", " + describeMembers(message);
            case LEAVE -> ", " + describeLeaving(message);
        };
    }

    static String fileName(History.Message message) {
        return FileNames.harmless(List.of(message.text())).getFirst();
    }

    private String describeFile(History.Message message) throws IOException {
        return message.whole()
                ? "%s (%s). /save %d keeps a copy."
                        .formatted(fileName(message), Text.size(file.history.sizeOf(message)), message.id())
                : "%s. Only %d of its %d parts have come."
                        .formatted(fileName(message), file.history.partsOf(message), message.parts());
    }

    private String describeLeaving(History.Message message) throws IOException {
        try {
            Leave leave = Leave.parse(file.history.part(message, 0));
            return leave.isPassedOn() ? "which " + nameOf(leave.member()) + " has left." : "leaving it.";
        } catch (Malformed e) {
            throw new Database.Damaged(e.getMessage());
        }
    }

    private String nameOf(String address) throws IOException {
        return file.book.withKey(address).map(Contact::name).orElse(FORGOTTEN);
    }

    private String describeMembers(History.Message message) throws IOException {
        String self = file.book.ownCard().orElseThrow().address();
        var names = new StringJoiner(", ", "whose members are now ", ".")
                .setEmptyValue(message.sender() == History.SELF ? "removing members." : "removing you from it.");
        try {
            for (MemberList.Member member :
                    MemberList.parse(file.history.part(message, 0)).members()) {
                String address = member.card().address();
                names.add(address.equals(self) ? "you" : nameOf(address));
            }
        } catch (Malformed e) {
            throw new Database.Damaged(e.getMessage());
        }
        for (long left = file.history.forgottenIn(message); left > 0; left--) names.add(FORGOTTEN);
        return names.toString();
    }
}
