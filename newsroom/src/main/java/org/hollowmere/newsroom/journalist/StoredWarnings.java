package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;

/**
 * Warnings of what is noticed only once, often by a check that nobody is watching. Each is stored until a person has been
 * shown it, and after that lasts until the desk is locked.
 */
public final class StoredWarnings {
    /** Its text has the key {@code warning_topic}, and is given how often it was raised, and the latest detail. */
    enum Topic {
        MAY_HAVE_LOST,
        FOREIGN_KEYS,
        NEW_CHAIN,
        UNOPENED,
        NEVER_CONFIRMED,
        REPLY_NOT_KEPT,
        FILES_LOST,
        FILES_DAMAGED,
        UNFINISHED_BACKUP,
        DELETION_ASKED
    }

    private record Warning(Topic topic, int times, String detail) {
        static Warning read(WireReader in) throws Malformed {
            return new Warning(Topic.valueOf(Encoding.text(in)), Encoding.number(in), Encoding.text(in));
        }

        void write(WireWriter out) {
            Encoding.writeText(out, topic.name());
            Encoding.writeText(out.u32(times), detail);
        }

        String text() {
            return Text.of("warning_" + topic.name().toLowerCase(Locale.ROOT), times, detail);
        }
    }

    private final Vault vault;
    private final Map<Topic, Warning> raised = new EnumMap<>(Topic.class);
    private final Set<Topic> shown = EnumSet.noneOf(Topic.class);

    StoredWarnings(Vault vault) throws IOException {
        this.vault = vault;
        vault.get(Vault.Kind.WARNINGS, null, in -> Encoding.list(in, Topic.values().length, Warning::read))
                .orElse(List.of())
                .forEach(warning -> raised.put(warning.topic, warning));
    }

    public synchronized List<String> texts() {
        var texts = new ArrayList<String>();
        raised.values().forEach(warning -> texts.add(warning.text()));
        // These need not be stored, since their causes are.
        if (vault.countDamaged() > 0) texts.add(Text.of("warning_damaged", vault.countDamaged()));
        if (vault.mayHoldDeletedRecords()) texts.add(Text.of("warning_not_erased"));
        return texts;
    }

    /** Call this once warnings have been printed, or sent in a page that a person asked for. */
    public synchronized void onShown(List<String> texts) {
        List<Topic> topics = raised.values().stream()
                .filter(warning -> texts.contains(warning.text()))
                .map(Warning::topic)
                .toList();
        try {
            if (shown.addAll(topics)) save();
        } catch (IOException _) {
            // They are then shown once more, after the next unlock.
        }
    }

    /** Call this before the change after which its cause could not be noticed again. */
    void raise(Topic topic) throws IOException {
        raise(topic, "");
    }

    /** For a warning about the disk itself. If that refuses this too, it lasts until the desk is locked. */
    void raiseIfPossible(Topic topic, String detail) {
        try {
            raise(topic, detail);
        } catch (IOException _) {
            // It is in memory.
        }
    }

    synchronized void raise(Topic topic, String detail) throws IOException {
        Warning earlier = raised.get(topic);
        raised.put(topic, new Warning(topic, earlier == null ? 1 : earlier.times + 1, detail));
        shown.remove(topic);
        save();
    }

    private void save() throws IOException {
        List<Warning> unshown = raised.values().stream()
                .filter(warning -> !shown.contains(warning.topic))
                .toList();
        vault.put(Vault.Kind.WARNINGS, null, out -> Encoding.writeList(out, unshown, Warning::write));
    }
}
