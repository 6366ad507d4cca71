package org.hollowmere.mail.box;

import java.util.List;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;

/** Converts the mail that earlier releases stored. The module {@code upgrade} does that. Each step can be cut short and repeated. */
public interface Converter {
    /** Those in which earlier releases kept what are now facts. */
    List<Section> OLD_SECTIONS = List.of(Section.NOTES, Section.KEYS);

    /** Of one mailbox's old records into facts. It is given those records, then every stored letter, and then writes. */
    interface Conversion extends AutoCloseable {
        /** Some records of the {@link #OLD_SECTIONS}. */
        void take(List<Item> records) throws StorageFailure;

        /** If so, no reader has left a trace, and the letters need not be met. */
        boolean isEmpty();

        /** Whether a record tells of mail that was shown, or labelled, and may still be stored. */
        boolean tellsOfLetters() throws StorageFailure;

        /** Writes those parcels again whose streams could not be told apart. Only before any reader has gone by facts. */
        void separateStreams(Records parcels) throws StorageFailure;

        void meet(StoredLetter letter) throws StorageFailure;

        /** Letters that were sent after {@code lastOldMail} are known only to readers that write facts. */
        void writeTo(Storage.PageReader to, long lastOldMail) throws StorageFailure;

        @Override
        void close();
    }

    /** Turns a file's old records into facts there, or else gives those to the sink. */
    void convertRecords(Records file, FactStore.Sink sink) throws StorageFailure;

    Conversion ofHostedRecords();
}
