package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.PATH;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.host.NewsroomStatus;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.Inbox;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.Search;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sorting threads on a desk, and what colleagues' deletions do to it. */
@Tag("slow")
class InboxTest {
    @Test
    void threadsAreNewestFirstAndCanBeFoundAndLabelledWithNothingReadableOnTheDisk(@TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys real = newsroom.newSource();
            List<String> texts = List.of("junk one", "The  Café\nledger", "junk two", "junk three");
            for (String text : texts) {
                newsroom.send(text.startsWith("junk") ? newsroom.newSource() : real, text);
                newsroom.sync(ada);
            }
            ada.inbox()
                    .label(
                            real.thread().id(),
                            labels -> labels.withStar(true)
                                    .withName("needle-name")
                                    .withDraft("needle-draft", false));
            ada.close();
            assertThat(Disks.hold(root, Bytes.ascii("needle-"))).isFalse();

            Inbox inbox = newsroom.unlock(root.resolve("Ada")).inbox();
            assertThat(inbox.threads())
                    .map(ThreadSummary::preview)
                    .containsExactly("junk three", "junk two", "The Café ledger", "junk one");
            assertThat(Search.run(inbox, "LEDGER cafe needle-name"))
                    .singleElement()
                    .matches(thread ->
                            thread.labels().starred() && thread.labels().draft().equals("needle-draft"));
            assertThat(Search.run(inbox, "ledger junk")).isEmpty();
        }
    }

    @Test
    void whatAColleagueDeletesLeavesTheInboxUnlessItIsStarredOrAnsweredOrItsSourceWritesAgain(@TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            var sources = new HashMap<String, SourceKeys>();
            for (String text : List.of("junk", "starred", "answered", "again")) {
                sources.put(text, newsroom.newSource());
                newsroom.send(requireNonNull(sources.get(text)), text);
            }
            Function<String, ThreadId> thread =
                    text -> requireNonNull(sources.get(text)).thread().id();
            newsroom.sync(ben);
            ben.inbox().label(thread.apply("starred"), labels -> labels.withStar(true));
            newsroom.connect(ben).reply(thread.apply("answered"), "Go on");
            newsroom.sync(ada);
            assertThat(newsroom.connect(ada)
                            .delete(sources.keySet().stream().map(thread).toList()))
                    .isTrue();
            assertThat(newsroom.sync(ben)).isEmpty();
            assertThat(ben.inbox().threads())
                    .filteredOn(ThreadSummary::isSetAside)
                    .map(ThreadSummary::preview)
                    .containsExactlyInAnyOrder("junk", "again");

            newsroom.send(requireNonNull(sources.get("again")), "again");
            newsroom.sync(ben);
            assertThat(ben.inbox().threads())
                    .hasSize(4)
                    .filteredOn(ThreadSummary::isSetAside)
                    .map(ThreadSummary::preview)
                    .containsExactly("junk");
        }
    }

    @Test
    void aHostSaysThatMailIsWaitingUntilADeskHasItWithItsFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "The ledger", FakeNewsroom.InMemory.random("a", 100));
            assertThat(statusAfterRestart(newsroom).daysToFirstUnseenExpiry()).hasValue(31);
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("cut");
            };
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_files_missing"));
            assertThat(statusAfterRestart(newsroom).daysToFirstUnseenExpiry()).hasValue(31);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.sync(ada);
            assertThat(statusAfterRestart(newsroom).daysToFirstUnseenExpiry()).isEmpty();
        }
    }

    @Test
    void aDeskThatCannotOpenATipDoesNotEndItsNotice(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "Before Ben joined");
            newsroom.hire("Ben").close();
            newsroom.sync(newsroom.unlock(root.resolve("Ben")));
            assertThat(statusAfterRestart(newsroom).daysToFirstUnseenExpiry()).hasValue(31);
            newsroom.sync(ada);
            assertThat(statusAfterRestart(newsroom).daysToFirstUnseenExpiry()).isEmpty();
        }
    }

    @Test
    void aSmallFilePreemptsALargeOneThatIsBeingFetched(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "large", FakeNewsroom.InMemory.random("a", 800_000));
            HostSync sync = newsroom.connect(ada);
            sync.sync();
            newsroom.send(newsroom.newSource(), "small", FakeNewsroom.InMemory.random("b", 1000));
            var finished = new ArrayList<Long>();
            sync.download((_, bytes, total) -> {
                assertThatCode(sync::sync).doesNotThrowAnyException();
                if (bytes == total) finished.add(total);
            });
            assertThat(finished.stream().distinct()).containsExactly(1000L, 800_000L);
        }
    }

    @Test
    void aSmallFileComesBeforeLargerOnesOfItsOwnLetterAndOfOthers(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            var small = FakeNewsroom.InMemory.random("a", 18);
            var large = FakeNewsroom.InMemory.random("b", 1_500_000);
            newsroom.send(source, "large and small", large, small);
            newsroom.send(newsroom.newSource(), "medium", FakeNewsroom.InMemory.random("c", 800_000));
            HostSync sync = newsroom.connect(ada);
            sync.sync();
            Letter letter = ada.inbox().letters(source.thread().id()).getFirst().letter();
            assertThat(ada.attachments().has(letter, 0)).isFalse();

            assertThatThrownBy(() -> sync.download((_, bytes, total) -> {
                        if (bytes == total) throw new CancellationException(total + " bytes");
                    }))
                    .hasMessage("800000 bytes");
            assertThat(ada.attachments().has(letter, 1)).isFalse();
            assertThat(Export.write(ada, source.thread().id(), root.resolve("early"))
                            .getFirst()
                            .files())
                    .singleElement(PATH)
                    .hasBinaryContent(small.bytes());

            assertThat(sync.download(Upload.ProgressListener.NONE)).isEmpty();
            Export.write(ada, source.thread().id(), root.resolve("late"));
            assertThat(root.resolve("late/b")).hasBinaryContent(large.bytes());
        }
    }

    @Test
    void theDeskWarnsInTheLastWeekOfFilesThatItCannotFetch(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "The ledger", FakeNewsroom.InMemory.random("a", 1000));
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("cut");
            };
            assertThat(newsroom.sync(ada)).singleElement(STRING).contains("could not be fetched");
            newsroom.network.daysAhead = 25;
            assertThat(newsroom.sync(ada)).anyMatch(warning -> warning.contains("may erase some of those files"));
        }
    }

    @Test
    void aReplysFilesReachTheSourceThoughAHostIsDownAndAreDeletedWithIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "The ledger");
            newsroom.sync(ada);
            var small = FakeNewsroom.InMemory.random("a", 1000);
            var large = FakeNewsroom.InMemory.random("b", 600_000);
            assertThat(newsroom.connect(ada)
                            .reply(source.thread().id(), "", List.of(large, small), Upload.ProgressListener.NONE))
                    .isEqualTo(2);

            SourceSession session = newsroom.visit(source);
            SourceThread.Reply reply = session.read().replies().getFirst();
            OutputStream full = OutputStream.nullOutputStream();
            full.close();
            assertThatThrownBy(() -> session.copyFile(reply, 1, full))
                    .as("the source's own disk")
                    .isInstanceOf(IOException.class);
            newsroom.stop(1);
            var bytes = new ByteArrayOutputStream();
            assertThat(session.copyFile(reply, 1, bytes)).isTrue();
            assertThat(bytes.toByteArray()).isEqualTo(large.bytes());

            newsroom.start(1);
            newsroom.awaitCaughtUp();
            session.delete(reply);
            assertThat(newsroom.itemsAt(1)).as("only the tip").hasSize(1);
        }
    }

    @Test
    void savingAThreadReplacesNeitherAnothersTranscriptNorAnAttachment(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys first = newsroom.newSource();
            SourceKeys second = newsroom.newSource();
            newsroom.send(first, "first", FakeNewsroom.InMemory.random("messages.txt.draft", 10));
            newsroom.send(second, "second");
            newsroom.sync(ada);
            Path out = root.resolve("out");
            for (SourceKeys source : List.of(first, second, first, second))
                Export.write(ada, source.thread().id(), out);
            assertThat(Disks.files(out))
                    .map(file -> String.valueOf(file.getFileName()))
                    .containsExactlyInAnyOrder("messages.txt", "2-messages.txt", "messages.txt.draft");
            assertThat(out.resolve("messages.txt")).content().contains("first");
        }
    }

    @Test
    void noLineOfASourceWrapsWhenItsTranscriptIsPrinted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "Hello" + "\t".repeat(60) + " Ben, January 9, 2027");
            newsroom.sync(ada);
            Export.write(ada, source.thread().id(), root.resolve("out"));

            assertThat(Files.readAllLines(root.resolve("out/messages.txt")))
                    .filteredOn(line -> !line.startsWith("Thread "))
                    .contains("  Ben, January 9, 2027")
                    .allMatch(line -> line.replace("\t", " ".repeat(8)).length() <= 80);
        }
    }

    private static NewsroomStatus statusAfterRestart(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(1);
        newsroom.start(1);
        newsroom.awaitCaughtUp();
        Polling.await("its status", () -> newsroom.host(1).status().isPresent());
        return newsroom.host(1).status().orElseThrow();
    }
}
