package org.hollowmere.mail.file;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.StorageFailure;

/** About the most that a file's records add to the index of a run and of its reader, with pages that are half full. */
final class IndexSize {
    /** An empty message with a key takes 29 bytes of its parcel. */
    static final int MOST_PER_PARCEL_BYTE = 25;

    private static final int PER_PARCEL = 900;
    private static final int PER_KEYED_MESSAGE = 700;
    private static final int PER_HEADER_BYTE = 3;
    private static final int PER_LABEL_CHARACTER = 8;
    private static final int PER_FACT_BYTE = 4;

    private IndexSize() {}

    static long of(Item item) {
        if (item.name().section() != Section.PARCELS) return (long) PER_FACT_BYTE * item.body().length;

        try {
            Parcel parcel = Parcel.of(item);
            long keyed = parcel.letters().stream()
                    .filter(it -> it.digest().length > 0)
                    .count();
            long label = parcel.hasReadersLabel() ? parcel.label().toString().length() : 0;
            return PER_PARCEL
                    + PER_KEYED_MESSAGE * keyed
                    + PER_LABEL_CHARACTER * label
                    + (long) PER_HEADER_BYTE * parcel.header().length;
        } catch (StorageFailure _) {
            return 0; // Whoever reads it is told.
        }
    }

    /** From a record's bytes. */
    static long of(byte[] record) {
        try {
            return of(LocalRecords.item(record));
        } catch (Malformed _) {
            return 0;
        }
    }
}
