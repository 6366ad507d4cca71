package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MessageKey;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file of 4498513b with 100,000 keys, whose mail has filled its disk up to the room for acks. */
class FullFileUpgradeTest {
    private static final int ROOM_FOR_ACKS = 3 << 19;

    private Path folder;
    private Path file;

    @BeforeEach
    void leaveOldKeys(@TempDir Path root) throws Exception {
        folder = root;
        file = root.resolve("box.db");
        try (Storage old = OneCopyStorage.open(file, Mail.QUOTA, false)) {
            for (int record = 0; record < 25; record++) {
                var body = new WireWriter();
                for (int i = 0; i < 4000; i++)
                    body.bytes(MessageKey.digest(Mail.sender(0), Bytes.ascii(record + " " + i)))
                            .i64(0);
                old.write(List.of(new Item(new Name(Section.KEYS, new Position(1, 1, 1 + record)), 0, body.toBytes())));
            }
        }
        Mail.put(file, Mail.withKey(Mail.arrival("a", 0, "repeat"), "24 3999"), Mail.arrival("b", 0, "unread"));
    }

    @Test
    void itsUpgradeLeavesThatRoom() throws Exception {
        var disk = new SmallDisk(folder, Files.size(file) + ROOM_FOR_ACKS + 300_000);
        disk.run(() -> {
            try (MailStore store = OldRecordsTest.convert(file)) {
                store.warmUp();

                assertThat(disk.freeBytes()).isGreaterThan(ROOM_FOR_ACKS);
                assertThat(Mail.texts(store)).containsExactly("unread");
            }
        });
    }

    /** As the release b664abbb did. */
    @Test
    void andGivesBackWhatAnEarlierTryHasTaken() throws Exception {
        try (Storage old = OneCopyStorage.open(file, Mail.QUOTA, false)) {
            var neverErasing = new Records() {
                @Override
                public Storage.Page list(Section section, Position after) throws StorageFailure {
                    return old.list(section, after);
                }

                @Override
                public void write(List<Item> items) throws StorageFailure {
                    old.write(items);
                }

                @Override
                public void erase(List<Name> names) throws StorageFailure {
                    throw StorageFailure.offline();
                }
            };
            assertThatThrownBy(() -> new MailConverter().convertRecords(neverErasing, _ -> {}))
                    .isInstanceOf(StorageFailure.class);
            assertThat(old.list(Section.DONE, Position.START).items()).isNotEmpty();
        }

        new SmallDisk(folder, Files.size(file) + 200_000).run(() -> {
            try (MailStore store = OldRecordsTest.convert(file)) {
                assertThat(Mail.texts(store)).containsExactly("unread");
                assertThat(((FileMail) store.storage())
                                .file()
                                .list(Section.DONE, Position.START)
                                .items())
                        .isEmpty();
            }
        });
    }
}
