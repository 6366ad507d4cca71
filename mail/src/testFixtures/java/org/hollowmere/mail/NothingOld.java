package org.hollowmere.mail;

import java.nio.file.Path;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.FileConverter;
import org.hollowmere.mail.file.OneCopyStorage;

/** For files that this release has made. */
final class NothingOld implements FileConverter {
    @Override
    public void convertFile(Path file) {}

    @Override
    public void salvageFile(Path file) throws StorageFailure {
        OneCopyStorage.salvage(file);
    }

    @Override
    public void convertRecords(Records file, FactStore.Sink sink) {}

    @Override
    public Conversion ofHostedRecords() {
        throw new UnsupportedOperationException();
    }
}
