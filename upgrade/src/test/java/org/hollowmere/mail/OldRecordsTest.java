package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.Converter;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Import;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.file.Stamp;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.testing.Tools;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mail files with notes and keys, by upgrade/make.py, which says what was sent and read. Hosts are in the lab's UpgradeStoriesTest. */
class OldRecordsTest {
    private static final List<String> UNREAD =
            List.of("first", "long ".repeat(20_000), "", "answer to question", "answer to 7");

    @TempDir
    private Path root;

    @ParameterizedTest
    @ValueSource(strings = {"4498513b", "bac96f4a"})
    void aFileKeepsItsMailLabelsAndKeysWhereverItsUpgradeIsCutShort(String release) throws Exception {
        int changes = 0;
        for (boolean hasEnded = false; !hasEnded; changes++) {
            DataDirectory data = copy(release);
            var left = new int[] {changes};
            try (MailStore cutShort = open(data, StorageFailure.Kind.DAMAGED, () -> left[0]-- <= 0)) {
                hasEnded = catchThrowable(cutShort::warmUp) == null;
            }

            try (Storage file = OneCopyStorage.open(data.mailFile("box"), Mail.QUOTA, false);
                    MailStore store = convert(file)) {
                assertIsWhole(store, data, file);
                for (Section section : Converter.OLD_SECTIONS)
                    assertThat(file.list(section, Position.START).items()).isEmpty();
            }
        }
        assertThat(changes).isGreaterThan(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b664abbb", "4498513b", "bac96f4a"})
    void aFileOnAFullDiskIsReadAllTheSame(String release) throws Exception {
        try (MailStore store = open(copy(release), StorageFailure.Kind.DISK_FULL, () -> true)) {
            assertThat(Mail.texts(store).equals(UNREAD)).isTrue();
            assertThat(Mail.readersLabels(store)).containsExactlyInAnyOrder("question", "7");
        }
    }

    @Test
    void aFileWithFactsOfVersionThreeKeepsItsMailLabelsAndKeys() throws Exception {
        DataDirectory data = copy("b664abbb");
        try (Storage file = OneCopyStorage.open(data.mailFile("box"), Mail.QUOTA, false);
                MailStore store = convert(file)) {
            store.warmUp();
            assertIsWhole(store, data, file);
        }
    }

    @Test
    void anAckOfOneOfTwoStreamsThatHadOneLabelSparesTheOther() throws Exception {
        Path file = root.resolve("box.db");
        try (var converted = new Import(file)) {
            for (String text : List.of("old 0", "old 1", "new 0", "new 1", "new 2"))
                converted.add(
                        new StoredMessage("q", Long.parseLong(text.substring(4)), Mail.sender(0), Bytes.ascii(text)));
            converted.replaceFile(Stamp.NONE);
        }

        try (MailStore store = convert(file)) {
            List<Shown> shown = Mail.read(store);
            assertThat(shown).hasSize(5);
            Mail.ack(store, Map.of(shown.get(1).message().stream(), 1L), System.currentTimeMillis());
        }

        try (MailStore store = convert(file)) {
            assertThat(Mail.texts(store)).containsExactly("new 0", "new 1", "new 2");
        }
    }

    private static void assertIsWhole(MailStore store, DataDirectory data, Storage file) throws Exception {
        long madeAt = Parcel.of(
                        file.list(Section.PARCELS, Position.START).items().getFirst())
                .storedAt();
        List<StoredMessage> shown =
                Mail.read(store).stream().map(Shown::message).toList();
        assertThat(shown).map(StoredMessage::seq).containsExactly(1L, 3L, 4L, 0L, 0L);
        assertThat(shown.subList(0, 3))
                .map(StoredMessage::stream)
                .allMatch(StreamLabels::isRouters)
                .containsOnly(shown.getFirst().stream());
        assertThat(shown.subList(3, 5)).map(StoredMessage::label).containsExactly("question", 7L);
        assertThat(Mail.readersLabels(store)).containsExactlyInAnyOrder("question", "7");

        for (String key : List.of("a", "b", "new")) {
            var message =
                    new StoredMessage(key, 0, data.savedKeys("payer").address(new SodiumCrypto()), Bytes.ascii(key));
            var again = new Arrival(message, new SodiumCrypto().hash(Bytes.ascii(key)), Mail.deadline(() -> 0));
            store.store(List.of(again), madeAt + Duration.ofDays(7).toMillis(), _ -> {});
        }
        List<String> texts = Mail.texts(store);
        assertThat(texts.subList(0, UNREAD.size()).equals(UNREAD)).isTrue();
        assertThat(texts.subList(UNREAD.size(), texts.size())).containsExactly("new");
    }

    private DataDirectory copy(String release) throws Exception {
        Path source =
                Path.of(OldRecordsTest.class.getResource("upgrade/" + release).toURI());
        Path copy = Files.createTempDirectory(root, release);
        Tools.run("cp", "-r", source + "/.", copy);
        return new DataDirectory(copy);
    }

    /** Each change of the file fails so while {@code fails} says so. */
    private static MailStore open(DataDirectory data, StorageFailure.Kind how, BooleanSupplier fails) throws Exception {
        Storage file = OneCopyStorage.open(data.mailFile("box"), Mail.QUOTA, false);
        InvocationHandler handler = (_, method, arguments) -> {
            if (List.of("write", "writeIfThereIsRoom", "erase").contains(method.getName()) && fails.getAsBoolean()) {
                if (how == StorageFailure.Kind.DISK_FULL && method.getReturnType() == boolean.class) return false;
                throw new StorageFailure(how, "It has failed.", "Try again.");
            }
            try {
                return method.invoke(file, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        };
        return convert((Storage)
                Proxy.newProxyInstance(Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, handler));
    }

    static MailStore convert(Path file) throws StorageFailure {
        return convert(OneCopyStorage.open(file, Mail.QUOTA, false));
    }

    private static MailStore convert(Storage file) {
        return new MailStore(new FileMail(file, new MailConverter()), Scratch::new);
    }
}
