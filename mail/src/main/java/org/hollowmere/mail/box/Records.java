package org.hollowmere.mail.box;

import java.util.List;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;

/** One mailbox's records as they are stored, in a file or at hosts. A change is durable when it returns. */
public interface Records {
    /** It has all that was written before the call, and not erased. */
    Storage.Page list(Section section, Position after) throws StorageFailure;

    void write(List<Item> items) throws StorageFailure;

    /** For what can wait: it takes no room that new mail could not. False if it has not written all. */
    default boolean writeIfThereIsRoom(List<Item> items) throws StorageFailure {
        try {
            write(items);
            return true;
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
            return false;
        }
    }

    void erase(List<Name> names) throws StorageFailure;

    default void forEachPage(Section section, Storage.PageReader reader) throws StorageFailure {
        for (Position after = Position.START; ; ) {
            Storage.Page page = list(section, after);
            if (!page.items().isEmpty()) reader.take(page.items());
            if (!page.more()) return;
            after = page.items().getLast().name().position();
        }
    }
}
