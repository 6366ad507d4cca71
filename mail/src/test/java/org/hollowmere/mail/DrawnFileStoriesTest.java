package org.hollowmere.mail;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.MessageName;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A mailbox with one copy, with acks of parts, restarts, floors, a clock that goes back, and records that a salvage loses. */
@Tag("slow")
class DrawnFileStoriesTest {
    private static final int STEPS = 80;
    private static final List<Section> LOSABLE =
            List.of(Section.PARCELS, Section.PARCELS, Section.ACKS, Section.ACKS, Section.DONE, Section.OWN);

    private static final class Flow {
        final MailStore.Inflow inflow = new MailStore.Inflow(0, 0, new byte[0]);
        final List<String> texts = new ArrayList<>();
        final Set<Long> lost = new HashSet<>();
        long acknowledged = -1;
    }

    private final Map<String, Flow> flows = new LinkedHashMap<>();
    private final List<String> open = new ArrayList<>();
    private long now = 1_800_000_000_000L;
    private boolean mayHaveFalseGaps;
    private Random random;
    private Path file;
    private MailStore store;

    @BeforeEach
    void begin(@TempDir Path folder, RepetitionInfo repetition) throws Exception {
        random = new Random(new SplittableRandom(Seeds.of(repetition.getCurrentRepetition())).nextLong());
        file = folder.resolve("box.db");
        store = Mail.open(file);
        store.warmUp();
    }

    @AfterEach
    void close() {
        store.close();
    }

    @RepeatedTest(40)
    void whatIsShownIsWhatWasSentAndEachLossLeavesAGap() throws Exception {
        for (int step = 0; step < STEPS; step++) {
            now += random.nextInt(4) == 0 ? random.nextInt(-600_000, 7_200_000) : random.nextInt(60_000);
            switch (random.nextInt(12)) {
                case 0, 1, 2, 3, 4 -> send();
                case 5, 6 ->
                    acknowledge(
                            read().stream().filter(_ -> random.nextInt(4) == 0).toList());
                case 7 -> acknowledge(read());
                case 9 -> restart();
                case 8, 10 -> loseARecord(LOSABLE.get(random.nextInt(LOSABLE.size())));
                default -> store.raiseFloor(now);
            }
        }
        acknowledge(read());

        assertThat(read()).isEmpty();
        assertThat(stored()).isEmpty();
    }

    private void send() {
        if (open.isEmpty() || random.nextInt(4) == 0) open.add(StreamLabels.of(flows.size()));
        String label = open.get(random.nextInt(open.size()));
        Flow flow = flows.computeIfAbsent(label, _ -> new Flow());
        var batch = new ArrayList<Arrival>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            String name = label + " " + flow.texts.size();
            Arrival it = Mail.arrival(label, flow.texts.size(), random.nextInt(6) == 0 ? "" : name);
            flow.texts.add(new String(it.stored().data(), StandardCharsets.ISO_8859_1));
            batch.add(new Arrival(
                    it.stored(), Bytes.ascii(random.nextBoolean() ? name : ""), it.deadline(), flow.inflow));
        }
        assertThat(store.store(batch, now, _ -> {})).containsOnly(MailStore.Verdict.SAFE);
    }

    private List<Shown> read() throws StorageFailure {
        List<Shown> shown = Mail.read(store);
        flows.forEach((label, flow) -> {
            List<StoredMessage> its = shown.stream()
                    .map(Shown::message)
                    .filter(it -> it.stream().equals(label))
                    .toList();
            assertThat(its)
                    .map(StoredMessage::seq)
                    .as(label)
                    .containsExactlyElementsOf(LongStream.range(flow.acknowledged + 1, flow.texts.size())
                            .boxed()
                            .filter(it -> !flow.lost.contains(it))
                            .toList());
            for (StoredMessage it : its) {
                assertThat(new String(it.data(), StandardCharsets.ISO_8859_1))
                        .isEqualTo(flow.texts.get((int) it.seq()));
                boolean hasGap = requireNonNull(it.posting()).followsGap();
                if (it.seq() - 1 > flow.acknowledged && flow.lost.contains(it.seq() - 1))
                    assertThat(hasGap).as("a gap").isTrue();
                else if (!mayHaveFalseGaps) assertThat(hasGap).isFalse();
            }
        });
        assertThat(shown).allMatch(it -> flows.containsKey(it.message().stream()), "in its stream");
        return shown;
    }

    private void acknowledge(List<Shown> some) throws StorageFailure {
        var acks = new HashMap<String, Long>();
        some.forEach(it -> acks.put(it.message().stream(), it.message().seq()));
        Mail.ack(store, acks, now);
        acks.forEach((label, seq) -> requireNonNull(flows.get(label)).acknowledged = seq);
        store.raiseFloor(now);
    }

    private void restart() throws StorageFailure {
        store.close();
        open.clear();
        store = Mail.open(file);
        store.warmUp();
    }

    private void loseARecord(Section section) throws Exception {
        Set<MessageName> before = stored();
        store.close();
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
                var statement = other.createStatement()) {
            String among = " FROM records WHERE substr(id, 1, 1) = x'%02x'".formatted(section.ordinal());
            statement.executeUpdate(
                    "UPDATE records SET bytes = zeroblob(length(bytes)) WHERE position = (SELECT position" + among
                            + " ORDER BY position DESC LIMIT 1 OFFSET "
                            + (random.nextBoolean() ? 0 : random.nextInt(1 << 20))
                            + " % max(1, (SELECT count(*)" + among + ")))");
        }
        OneCopyStorage.salvage(file);
        Thread.sleep(2); // The damaged file is named by the millisecond.
        mayHaveFalseGaps |= section == Section.PARCELS || section == Section.OWN;
        restart();
        before.removeAll(stored());
        before.forEach(it ->
                requireNonNull(flows.get(StreamLabels.of(it.stream()))).lost.add(it.seq()));
    }

    private Set<MessageName> stored() throws StorageFailure {
        var names = new HashSet<MessageName>();
        ((FileMail) store.storage()).file().forEachPage(Section.PARCELS, items -> {
            for (Item item : items) {
                StoredLetter letter = Parcel.of(item).toLetter(false);
                letter.messages().forEach(it -> names.add(new MessageName(letter.stream(), it.seq())));
            }
        });
        return names;
    }
}
