package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.ConversationSite;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.store.Polling;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A source leaves after their tip has arrived, and before they have seen its receipt. {@code web/test/leaving.js} uses a browser. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class LeftTabTest {
    private static final Upload.ProgressListener QUIET = Upload.ProgressListener.NONE;

    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final SourceKeys source;

    LeftTabTest(@TempDir Path root) throws Exception {
        newsroom = new FakeNewsroom(root, 2);
        ada = newsroom.hire("Ada");
        source = newsroom.newSource();
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void aTextThatIsWrittenAgainIsShownOnce() throws Exception {
        sendAndLeave("tip");
        sendAndLeave("tip");
        newsroom.network.daysAhead = 3;
        SourceSession visit = newsroom.visit(source);
        assertThat(visit.describeArrival()).get().asString().contains("has arrived");

        visit.send("tip", List.of(), QUIET);

        assertThat(visit.describeArrival()).isEmpty();
        assertThat(newsroom.visit(source).describeArrival()).isEmpty();
        assertThat(shown()).containsExactly("tip");
    }

    @Test
    void soIsOneThatTheNextVisitCouldNotSee() throws Exception {
        SourceSession blind = newsroom.visit(source);
        sendAndLeave("tip");

        blind.send("tip", List.of(), QUIET);

        assertThat(shown()).containsExactly("tip");
    }

    /** A later text that reached no host leaves no trace, so the same is said whether or not there was one. */
    @Test
    void aTextThatHasArrivedIsNotCalledTheSourcesLast() throws Exception {
        newsroom.send(source, "first");
        sendAndLeave("second");
        SourceSession visit = newsroom.visit(source);
        assertThat(visit.describeArrival())
                .get()
                .asString()
                .contains("your number 2", "If you began another after it, that one may not have")
                .doesNotContain("Do not send");

        newsroom.stop(2);
        assertThatThrownBy(() -> visit.send("third", List.of(), QUIET)).isInstanceOf(Problem.class);
        assertThat(visit.describeArrival()).isEmpty();
    }

    @Test
    void theSameWordsAfterAReceiptAreAnotherTip() throws Exception {
        sendAndLeave("yes");
        SourceSession visit = newsroom.visit(source);
        visit.send("no", List.of(), QUIET);
        visit.send("yes", List.of(), QUIET);
        visit.send("yes", List.of(), QUIET);
        newsroom.send(source, "yes");

        assertThat(shown()).containsExactly("yes", "no", "yes", "yes", "yes");
    }

    @Test
    void soAreTheyDaysLater() throws Exception {
        sendAndLeave("It happened again today.");
        newsroom.network.daysAhead = 4;
        assertThat(newsroom.visit(source).describeArrival()).isEmpty();
        newsroom.send(source, "It happened again today.");

        assertThat(shown()).hasSize(2);
    }

    @Test
    void soAreTheyAfterAReplyThatHasBeenDeleted() throws Exception {
        sendAndLeave("yes");
        newsroom.sync(ada);
        newsroom.connect(ada).reply(source.thread().id(), "Are you sure?");
        SourceSession visit = newsroom.visit(source);
        assertThat(visit.describeArrival()).isEmpty();
        visit.delete(visit.read().replies().getFirst());

        newsroom.send(source, "yes");

        assertThat(shown()).containsExactly("yes", "Are you sure?", "yes");
    }

    @Test
    void aTipWithFilesIsSaidToHaveArrivedOnlyIfTwoHostsConfirmIt() throws Exception {
        sendAndLeave("tip", InMemory.random("a", 1000));
        assertThat(newsroom.visit(source).unfinished())
                .singleElement()
                .satisfies(upload -> assertThat(upload.describe()).contains("has arrived"));

        newsroom.stop(2);
        SourceSession visit = newsroom.visitWithoutReading(source);
        visit.read();
        assertThat(visit.unfinished())
                .singleElement()
                .satisfies(upload -> assertThat(upload.describe()).contains("may not have been finished"));
    }

    @Test
    void aPageThatEndsBeforeItHasShownTheReceiptLeavesTheTipToBeRecognised() throws Exception {
        try (var site = new LocalSite(0, new ConversationSite(newsroom.visit(source)))) {
            post(site, "send?scripted=yes&attempt=1&text=tip");
            Polling.await(
                    "the receipt",
                    () -> post(site, "step?scripted=yes&attempt=1").contains("\"receipt\""));
        }
        assertThat(newsroom.visit(source).describeArrival()).isPresent();

        try (var site = new LocalSite(0, new ConversationSite(newsroom.visit(source)))) {
            post(site, "send?scripted=yes&attempt=1&text=tip");
            Polling.await(
                    "the end", () -> post(site, "step?scripted=yes&attempt=1").contains("\"done\""));
        }
        assertThat(newsroom.visit(source).describeArrival()).isEmpty();
        assertThat(shown()).containsExactly("tip");
    }

    private void sendAndLeave(String text, InMemory... files) throws Problem {
        SourceSession left = newsroom.visit(source);
        assertThatThrownBy(() -> left.send(text, List.of(files), QUIET, _ -> {
                    throw Text.problem("stopped");
                }))
                .hasMessageStartingWith(Text.of("problem_stopped"));
    }

    private List<String> shown() throws Exception {
        newsroom.sync(ada);
        return FakeNewsroom.texts(ada);
    }

    private static String post(LocalSite site, String path) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(site.revealUrl() + path))
                    .POST(HttpRequest.BodyPublishers.noBody())
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString(UTF_8))
                    .body();
        }
    }
}
