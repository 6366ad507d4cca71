package org.hollowmere.mail.box;

import java.util.List;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.facts.StorageFailure;

/** Takes back parcels that had no receipt. Another run may have shown them, so their readers' labels count as used. */
final class Retraction {
    private final Storage storage;
    private final KeyIndex keys;

    /** Its records have a writer of their own, since other threads write keys meanwhile. */
    private final OwnRecords writer = new OwnRecords(() -> Import.EPOCH + 1);

    private final Turns turns = new Turns();

    Retraction(Storage storage, KeyIndex keys) {
        this.storage = storage;
        this.keys = keys;
    }

    void takeBack(List<Parcel> parcels) throws StorageFailure {
        takeBack(
                parcels.stream()
                        .flatMap(it -> it.toItems().stream())
                        .map(Item::name)
                        .toList(),
                parcels.stream()
                        .filter(Parcel::hasReadersLabel)
                        .map(Parcel::blankNote)
                        .toList());
    }

    /** @param notes those among the names */
    void takeBack(List<Name> names, List<Note> notes) throws StorageFailure {
        boolean isDone = !notes.isEmpty()
                && storage instanceof LogRecovery.Hosts hosts
                && MailStore.unlessRefused(() -> {
                    try (var _ = turns.take()) {
                        long now = hosts.surelyPast();
                        Item uses = LabelUse.toItem(
                                writer.next(now),
                                notes.stream()
                                        .map(it -> LabelUse.of(it.label(), LabelOwners.streamOf(it, hosts), now))
                                        .toList());
                        hosts.retract(names, uses);
                        keys.add(uses);
                        return true;
                    }
                });
        if (!isDone) storage.retract(names);
    }
}
