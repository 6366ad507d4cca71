package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.faults.Search;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each seed tells a {@link DrawnMailStory}, which {@link MailModel} judges. */
@Tag("slow")
class MailSearchTest {
    private static final String WITHDRAWN = "withdrawn messages discarded";

    /**
     * Takes a first seed and a count. It prints the story of a single seed that fails, and else one line for each. With {@code begin}
     * or {@code end}, and a folder, it tells only that part of each story, and the folder has what lies between. With {@code small},
     * its routers have tiny bounds, as they have at the end of a story with an odd seed. With {@code full}, its hosts have little room too.
     * With {@code liar}, a lying host is the only fault of the hosts.
     */
    static void main(String[] arguments) throws Exception {
        long first = Long.parseLong(arguments[0]);
        int count = Integer.parseInt(arguments[1]);
        Search.Trial trial = seed -> {
            var showings = new HashMap<String, Long>();
            try {
                if (arguments.length > 3)
                    tellPart(seed, arguments[2].equals("begin"), Path.of(arguments[3], seed + ".zip"));
                else World.run(seed, world -> showings.putAll(tell(world, arguments.length > 2 ? arguments[2] : "")));
                return new Search.Result(List.of(), showings);
            } catch (AssertionError e) {
                return new Search.Result(List.of(findingOf(e, count == 1)), showings);
            }
        };
        var out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        System.exit(Math.min(1, Search.run(trial, first, count, 1, out)));
    }

    private static Map<String, Long> tell(World world, String kind) throws Exception {
        DrawnMailStory story = storyOf(world, kind).withSeries();
        long shown = story.tell();
        return Map.of("messages shown", shown, WITHDRAWN, story.countDiscarded());
    }

    private static DrawnMailStory storyOf(World world, String kind) throws Exception {
        return switch (kind) {
            case "" -> new DrawnMailStory(world).hostile();
            case "small" -> DrawnMailStory.withSmallBounds(world).hostile();
            case "full" ->
                DrawnMailStory.withSmallBounds(world).withSmallHosts().hostile();
            case "liar" -> new DrawnMailStory(world).besideALiarAlone();
            default -> throw new IllegalArgumentException("A story is small, full or liar, and not " + kind);
        };
    }

    private static Log.Finding findingOf(AssertionError failure, boolean withHistory) {
        String story = String.valueOf(
                Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
        String rule = story.split(":", 2)[0];
        story = story.substring(Math.min(story.length(), rule.length() + 2));
        return new Log.Finding(
                rule, withHistory ? story : story.lines().findFirst().orElse(""));
    }

    /** A story that has failed in its first part has no file. */
    private static void tellPart(long seed, boolean isFirst, Path file) throws Exception {
        if (isFirst) {
            var left = new ArrayList<Handover>();
            World.run(seed, world -> left.add(new DrawnMailStory(world).begin()));
            left.getFirst().write(file);
        } else if (Files.exists(file)) {
            end(Handover.read(Files.newInputStream(file)));
        }
    }

    private static void end(Handover handover) throws Exception {
        World.resume(handover, world -> {
            boolean isSmall = handover.number("seed") % 2 == 1;
            var story = (isSmall
                            ? DrawnMailStory.withSmallBounds(world, handover)
                            : new DrawnMailStory(world, handover))
                    .hostile();
            (handover.number("seed") % 3 == 0 ? story.killedInTheUpgrade() : story).tell();
        });
    }

    @Test
    void confirmedMailStaysUntilItsAckAndNeverComesBackHoweverManyRoutersHaveIt() throws Exception {
        var showings = new ArrayList<Integer>();
        for (int i = 1; i <= 12; i++) World.run(Seeds.of(i), world -> showings.add(new DrawnMailStory(world).tell()));
        assertThat(showings).anyMatch(count -> count > 50);
    }

    @Test
    void norDoesALiarOrAWrongClockLoseAny() throws Exception {
        var showings = new ArrayList<Integer>();
        for (int i = 13; i <= 24; i++)
            World.run(
                    Seeds.of(i),
                    world -> showings.add(new DrawnMailStory(world).hostile().tell()));
        assertThat(showings).anyMatch(count -> count > 50);
    }

    @Test
    void norDoesALiarRepeatOrRenameAnyWhileTheOthersAnswer() throws Exception {
        var showings = new ArrayList<Integer>();
        for (int i = 43; i <= 48; i++)
            World.run(Seeds.of(i), world -> showings.add(storyOf(world, "liar").tell()));
        assertThat(showings).anyMatch(count -> count > 50);
    }

    @Test
    void norDoCachesPagesAndPeriodsThatAStoryOutgrows() throws Exception {
        var showings = new ArrayList<Integer>();
        for (int i = 25; i <= 36; i++)
            World.run(
                    Seeds.of(i),
                    world -> showings.add(
                            DrawnMailStory.withSmallBounds(world).hostile().tell()));
        assertThat(showings).anyMatch(count -> count > 50);
    }

    @Test
    void norDoHostsThatAFewLettersFill() throws Exception {
        var showings = new ArrayList<Integer>();
        for (int i = 37; i <= 42; i++)
            World.run(Seeds.of(i), world -> showings.add(storyOf(world, "full").tell()));
        assertThat(showings).anyMatch(count -> count > 50);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "small"})
    void norDoSendersThatWithdrawWhatHasFailed(String kind) throws Exception {
        var discarded = new ArrayList<Long>();
        for (int i = 43; i <= 50; i++)
            World.run(Seeds.of(i), world -> discarded.add(tell(world, kind).get(WITHDRAWN)));
        assertThat(discarded).anyMatch(count -> count > 0);
    }

    /** In these, the copy that was shown had come from a file, was taken back, was missing from a cache, and had expired. In the last, the pins of a refused move made a label ambiguous. */
    @ParameterizedTest
    @ValueSource(longs = {2026, 2033, 2111, 2113, 30064})
    void storiesThatOnceFailed(long seed) throws Exception {
        World.run(
                seed,
                world -> assertThat(new DrawnMailStory(world).plain().tell()).isPositive());
    }

    /** journal/bugs/nine-mail-stories-fail.md has their causes. */
    @ParameterizedTest
    @ValueSource(longs = {304119, 305643, 305807, 306369, 309963, 310425, 318408, 414282, 444333, 506298})
    void wholeStoriesThatOnceFailed(long seed) throws Exception {
        World.run(seed, world -> assertThat(new DrawnMailStory(world).tell()).isPositive());
    }

    /** journal/measurements/mail-search-on-facts.md has their causes. */
    @ParameterizedTest
    @ValueSource(longs = {300032, 304114, 408615, 704318})
    void storiesThatFailedWhenMailBecameFacts(long seed) throws Exception {
        World.run(seed, world -> assertThat(new DrawnMailStory(world).tell()).isPositive());
    }

    /** journal/bugs/label-reused-during-its-ack.md has their causes. */
    @ParameterizedTest
    @ValueSource(longs = {424146, 424360, 620261, 640082, 936152, 2060082})
    void storiesOfLabelsThatWereUsedAgain(long seed) throws Exception {
        World.run(
                seed,
                world -> assertThat(new DrawnMailStory(world).hostile().tell()).isPositive());
    }

    /** In the first the mail stayed in its file, and in the others it had moved. */
    @ParameterizedTest
    @ValueSource(longs = {3200017, 3120064, 3120077, 3150002})
    void storiesOfResendsThatAFileDidNotStore(long seed) throws Exception {
        World.run(
                seed,
                world -> assertThat(new DrawnMailStory(world).hostile().tell()).isPositive());
    }

    @ParameterizedTest
    @ValueSource(longs = {8100057, 8100088, 8100158, 8100264})
    void readersThatOutbidEachOtherAllGetTheirMail(long seed) throws Exception {
        World.run(
                seed,
                world -> assertThat(
                                DrawnMailStory.withSmallBounds(world).hostile().tell())
                        .isPositive());
    }

    /** In the first a stream changed its label, and in the second another router's upkeep kept outbidding the reader. */
    @ParameterizedTest
    @ValueSource(longs = {9001316, 9002357})
    void storiesOfSmallHostsThatOnceFailed(long seed) throws Exception {
        World.run(seed, world -> assertThat(storyOf(world, "full").tell()).isPositive());
    }

    @ParameterizedTest
    @ValueSource(longs = {9002224, 9003233})
    void storiesOfLabelsThatAConnectionHadForgotten(long seed) throws Exception {
        World.run(seed, world -> assertThat(storyOf(world, "small").tell()).isPositive());
    }

    @Test
    void aStreamKeepsItsLabelWhileItsReaderStaysConnected() throws Exception {
        World.run(
                5_102_327,
                world -> assertThat(new DrawnMailStory(world).hostile().tell()).isPositive());
    }

    @Test
    void aMessageWhoseTextAFileHasErasedIsNotShownEmptyAfterAMove() throws Exception {
        World.run(
                1_506_380,
                world -> assertThat(new DrawnMailStory(world).hostile().tell()).isPositive());
    }

    @Test
    void twoReadersAreShownTheSameCopyOfAKeyedMessage() throws Exception {
        World.run(
                1_600_886,
                world -> assertThat(new DrawnMailStory(world).hostile().tell()).isPositive());
    }

    @Test
    void aHostThatSignsForAMessageAndDeniesItCannotHaveItMadeVoid() throws Exception {
        World.run(Seeds.of(1), world -> {
            var model = new MailModel(world::now);
            Seed keys = Seed.generate(world.random);
            Token token = world.token(1 << 20);
            World.Host liar = world.restartAsLiar(LyingHost.Lie.FALSE_RECEIPT);
            var first = new MailRouter(world, model, keys);
            first.open(new Placement.Hosts(token));
            world.await("the mailbox", first::hasReader);
            Runnable rejoin = world.cut(world.hosts.get(1).machine, it -> it != first.machine);
            var _ = world.cut(world.hosts.get(2).machine, it -> it == first.machine);
            MailModel.Copy precious = model.onSent("precious", new Mail("", world.now()));
            first.new Inflow(keys.address(Suite.crypto()), false).send(precious, 20);
            world.await("the receipt", () -> precious.storedUntil > 0);
            first.machine.kill();
            liar.lies = List.of();
            world.sleep(70);
            var second = new MailRouter(world, model, keys);
            assertThat(second.readAll(token).shown).isEmpty();
            rejoin.run();
            world.sleep(300);

            second.readAll(token).checkHasSeenAll();
        });
    }
}
