package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.store.Polling;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host whose disk names no other host. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class LoneHostTest {
    @Test
    void itIsNotBelievedBeforeAHostThatItHasForgottenCanCall(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            restoreDiskFromBeforeHostThreeAndBensRemoval(newsroom, root);
            assertThatThrownBy(() -> newsroom.dial().directory(0))
                    .hasMessageStartingWith(Text.of("problem_catching_up"));

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            assertOnlyAdaReads(newsroom);
        }
    }

    @Test
    void norIfThatHostStaysAway(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            restoreDiskFromBeforeHostThreeAndBensRemoval(newsroom, root);
            awaitAnswer(newsroom);
            assertNotBelieved(newsroom);

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            assertOnlyAdaReads(newsroom);
        }
    }

    @Test
    void norIfItsDiskNamesAnotherHostAndItIsShownThatOnesRemoval(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.stop(2);
            newsroom.stop(1);
            newsroom.start(1);
            newsroom.admin.removeHost(2);
            Publication.give(newsroom.admin.roster(), newsroom.dial());
            assertNotBelieved(newsroom);
        }
    }

    @Test
    void norIfItsDiskIsEmptyAndItsKeyIsFromWhenItWasAlone(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 1)) {
            newsroom.hire("Ada");
            newsroom.start(newsroom.admin.addHost());
            newsroom.publish();
            newsroom.awaitCaughtUp();
            newsroom.stop(2);
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            assertNotBelieved(newsroom);
        }
    }

    @Test
    void theOnlyHostAsksForPublishAtOnceAndPublishOutlastsItsWait(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 1)) {
            newsroom.hire("Ada");
            newsroom.stop(1);
            newsroom.start(1);
            Polling.await(
                    "the advice", () -> newsroom.host(1).warnings().toString().contains("newsroom publish"));
            assertThat(newsroom.host(1).answer(newsroom.key(1).address(), new Request.GetDirectory(0, 0).toBytes()))
                    .isEqualTo(new Response.Refused(Response.Refusal.CATCHING_UP).toBytes());

            publish(newsroom);
            assertOnlyAdaReads(newsroom);
        }
    }

    @Test
    void alsoWhileAHostThatWasRemovedStillAnswers(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.admin.removeHost(2);
            publish(newsroom);
            newsroom.stop(1);
            newsroom.start(1);

            publish(newsroom);
            assertOnlyAdaReads(newsroom);
        }
    }

    /** With nobody to run `publish`. Until the newer host calls, {@link #norIfThatHostStaysAway} shows it the same. */
    @Test
    @ExpectedToFail("journal/bugs/only-host-waits-for-a-person.md")
    void theOnlyHostIsReadAgainAfterAPlainRestart(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            removeHostTwo(newsroom);
            newsroom.stop(1);
            newsroom.start(1);
            awaitAnswer(newsroom);
            assertOnlyAdaReads(newsroom);
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/empty-hosts-say-caught-up.md")
    void theOnlyHostDoesNotSayThatItHasCaughtUpWithoutItsMail(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            removeHostTwo(newsroom);
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            new Publication(newsroom.admin.history(), newsroom.network.join(), Waiver.SILENT_HOSTS, _ -> "").run();
            assertThatThrownBy(() -> Polling.await(
                    "the warning to go",
                    () -> !newsroom.host(1).warnings().toString().contains("not caught up")));
        }
    }

    @Test
    void publishGivesItTheLaterRosterAndDoesNotVouchForItsOwn(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            restoreDiskFromBeforeHostThreeAndBensRemoval(newsroom, root);
            newsroom.stop(3);
            awaitAnswer(newsroom);
            publish(newsroom);
            assertNotBelieved(newsroom);
            assertThat(newsroom.dial().viewDirectory(0).directory().roster().isSameAs(newsroom.admin.roster()))
                    .isTrue();
        }
    }

    @Test
    void theOnlyHostIsBelievedAndStopsWarningOncePublishHasVouchedForIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            removeHostTwo(newsroom);
            newsroom.stop(1);
            newsroom.start(1);
            Polling.await(
                    "the advice", () -> newsroom.host(1).warnings().toString().contains("newsroom publish"));

            publish(newsroom);
            Polling.await(
                    "the warnings to go", () -> newsroom.host(1).warnings().isEmpty());
            assertOnlyAdaReads(newsroom);
        }
    }

    private static void restoreDiskFromBeforeHostThreeAndBensRemoval(FakeNewsroom newsroom, Path root)
            throws Exception {
        newsroom.hire("Ada");
        newsroom.hire("Ben");
        removeHostTwo(newsroom);
        Disks.copy(newsroom.disk(1), root.resolve("backup"));
        newsroom.start(newsroom.admin.addHost());
        newsroom.admin.removeJournalist("Ben");
        newsroom.publish();
        newsroom.awaitCaughtUp();

        Address third = newsroom.key(3).address();
        newsroom.network.tap = (from, _, _) -> {
            if (from.equals(third)) throw new IOException("its call is yet to come");
        };
        newsroom.stop(1);
        Disks.wipe(newsroom.disk(1));
        Disks.copy(root.resolve("backup"), newsroom.disk(1));
        newsroom.start(1);
    }

    private static void removeHostTwo(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(2);
        newsroom.admin.removeHost(2);
        newsroom.publish();
    }

    private static void publish(FakeNewsroom newsroom) throws Exception {
        new Publication(newsroom.admin.history(), newsroom.network.join(), Waiver.NONE, _ -> "").run();
    }

    private static void awaitAnswer(FakeNewsroom newsroom) throws Exception {
        Polling.await("an answer", () -> catchThrowable(() -> newsroom.dial().viewDirectory(0)) == null);
    }

    private static void assertNotBelieved(FakeNewsroom newsroom) throws Exception {
        HostGroup hosts = newsroom.dial();
        var visit = new SourceSession(hosts, hosts.viewDirectory(1), newsroom.newSource());
        assertThat(visit.canRead()).isFalse();
        assertThat(visit.needsConsent()).isTrue();
    }

    private static void assertOnlyAdaReads(FakeNewsroom newsroom) throws Exception {
        assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                .extracting(Journalist::name)
                .containsExactly("Ada");
    }
}
