package org.hollowmere.lab.drops;

import static java.lang.Integer.parseInt;
import static java.lang.Long.parseLong;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.hollowmere.lab.drops.MailModel.Connection;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.lab.drops.MailModel.Reply;

/** Tells a new {@link MailModel} what another has recorded, perhaps of another release. */
final class MailHistory {
    private final Map<String, Mail> byKey = new HashMap<>();
    private final MailModel model;
    private LongSupplier now = () -> 0;

    private MailHistory() {
        model = new MailModel(() -> now.getAsLong());
    }

    /** The model then goes on by that clock. */
    static MailModel replay(String history, LongSupplier clock) {
        var replay = new MailHistory();
        replay.model.isOfEarlierRelease = true;
        history.lines().forEach(line -> replay.take(line.split(" ")));
        replay.model.isOfEarlierRelease = false;
        replay.now = clock;
        return replay.model;
    }

    private void take(String[] words) {
        long time = parseLong(words[0]);
        now = () -> time;
        String[] fields = Arrays.copyOfRange(words, 2, words.length);
        switch (words[1]) {
            case "connects" -> model.connect(fields[0]);
            case "sent" ->
                model.onSent(
                        fields[0],
                        fields[1].equals("-")
                                ? new Mail("", time)
                                : byKey.computeIfAbsent(fields[1], key -> new Mail(key, time)));
            case "queued" -> model.onQueued(model.copy(fields[0]), fields[1], parseLong(fields[3]));
            case "stored" -> model.onStored(model.copy(fields[0]), parseLong(fields[1]));
            case "refused" -> model.onNotDelivered(model.copy(fields[0]));
            case "shown" ->
                connection(fields[0])
                        .onShown(
                                fields[1],
                                fields[2],
                                fields.length > 6 ? fields[6] : MailModel.NO_ID,
                                parseLong(fields[3]),
                                fields[4].equals("again"),
                                fields[5].equals("gap"));
            case "asks" -> connection(fields[0]).onAsked(fields[1], fields[2]);
            case "acks", "acks-id" ->
                connection(fields[0])
                        .onAck(
                                connection(fields[1]).shown.stream()
                                        .filter(it -> it.stream().equals(fields[3]) && it.seq() == parseLong(fields[4]))
                                        .findFirst()
                                        .orElseThrow(),
                                words[1].equals("acks-id"));
            case "answered" -> model.sentAcks.get(parseInt(fields[0])).onAnswered(Reply.valueOf(fields[1]));
            case "deleting" -> model.onDeleting(fields[0], Boolean.parseBoolean(fields[1]));
            case "deleted" -> model.sentDeletions.get(parseInt(fields[0])).onAnswered(Reply.valueOf(fields[1]));
            case "killed" -> model.onKilled(fields[0]);
            case "excuse" -> model.excuse(MailModel.Excuse.valueOf(fields[0]));
            case "heard" -> model.onHonestHostsHeard();
            case "#" -> model.log(String.join(" ", fields));
            default -> throw new IllegalArgumentException("unknown event: " + words[1]);
        }
    }

    private Connection connection(String number) {
        return model.connections.get(parseInt(number));
    }
}
