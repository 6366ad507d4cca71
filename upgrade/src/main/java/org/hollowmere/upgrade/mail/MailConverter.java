package org.hollowmere.upgrade.mail;

import java.nio.file.Path;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.FileConverter;

/** For the mail of every earlier release. */
public final class MailConverter implements FileConverter {
    @Override
    public void convertFile(Path file) throws StorageFailure {
        OldMail.upgrade(file);
    }

    @Override
    public void salvageFile(Path file) throws StorageFailure {
        OldMailSalvage.salvage(file);
    }

    @Override
    public void convertRecords(Records file, FactStore.Sink sink) throws StorageFailure {
        OldRecords.upgradeFile(file, sink);
    }

    @Override
    public Conversion ofHostedRecords() {
        return new OldRecords(true);
    }
}
