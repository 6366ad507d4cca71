package org.hollowmere.newsroom.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.cleaner.MetadataCleaner;
import org.hollowmere.cleaner.Screener;
import org.hollowmere.cleaner.Screening;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Test;

/** Any one request of a page can fail, on its way there or back. */
class ComposerTest {
    private static final String DONE = "\"done\"";

    private static final class CountingCleaner implements Screener {
        final AtomicInteger searches = new AtomicInteger();
        private final Screener real = new MetadataCleaner();

        @Override
        public Screening screen(String name, long length, InputStream content) throws IOException {
            return real.screen(name, length, content);
        }

        @Override
        public Optional<Screening> checkAgainst(List<Screening> all, Screening file, Attachment sent)
                throws IOException {
            searches.incrementAndGet();
            return real.checkAgainst(all, file, sent);
        }

        @Override
        public void close() {
            real.close();
        }
    }

    private static final class Pages implements LocalSite.Pages {
        final List<String> sent = new CopyOnWriteArrayList<>();
        final CountingCleaner cleaner = new CountingCleaner();
        private final Composer composer = new Composer(cleaner);

        @Override
        public void serve(WebRequest request) throws IOException {
            try {
                composer.serve(request, (text, _, _) -> send(text), "");
            } catch (Problem e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public void close() {
            composer.close();
        }

        private void send(String text) throws Problem {
            if (text.equals("refused")) throw Text.problem("full");
            sent.add(text);
        }
    }

    @Test
    void aMessageWhoseRequestWasLostIsNotReportedAsSentAndIsNotSentLater() throws Exception {
        var pages = new Pages();
        try (var site = new LocalSite(0, pages)) {
            post(site, "send?attempt=1&text=first");
            assertThat(outcome(site, 1)).contains(DONE);

            assertThat(outcome(site, 2)).contains(Text.of("problem_not_begun"));
            post(site, "send?attempt=2&text=second");
            assertThat(outcome(site, 2)).contains(Text.of("problem_not_begun"));
            assertThat(outcome(site, 1)).contains(DONE);
            assertThat(pages.sent).containsExactly("first");
        }
    }

    @Test
    void aFailureWhoseReportWasLostIsReportedAgain() throws Exception {
        try (var site = new LocalSite(0, new Pages())) {
            post(site, "send?attempt=1&text=refused");
            assertThat(outcome(site, 1)).contains(Text.of("problem_full"));
            assertThat(outcome(site, 1)).contains(Text.of("problem_full"));
        }
    }

    @Test
    void aFileWithANameFromAnotherGoesOnlyOnAnAnswerToThatQuestion() throws Exception {
        var pages = new Pages();
        try (var site = new LocalSite(0, pages)) {
            for (String file : List.of("<html><meta name=author content='Jo Bloggs'>Minutes", "<html>Ask Bloggs, Jo")) {
                post(site, "attach?name=a&length=" + file.length(), file);
            }
            post(site, "send?attempt=1&text=unseen&file=1&file=2&agreed=2.0");
            assertThat(outcome(site, 1)).contains("held back", "\"questioned\":[2]");
            assertThat(post(site, "row?file=2")).contains("Jo Bloggs", "2.1");
            assertThat(post(site, "send?attempt=2&text=outdated&file=1&file=2&agreed=2.0"))
                    .contains("held back");

            post(site, "send?attempt=3&text=agreed&file=1&file=2&agreed=2.1");
            assertThat(outcome(site, 3)).contains(DONE);
            assertThat(pages.sent).containsExactly("agreed");
        }
    }

    @Test
    void filesAreSearchedAgainOnlyWhenOthersGoWithThem() throws Exception {
        var pages = new Pages();
        try (var site = new LocalSite(0, pages)) {
            String notes = "<html>Ask Bloggs, Jo";
            post(site, "attach?name=a&length=" + notes.length(), notes);
            for (int attempt = 1; attempt <= 2; attempt++) {
                post(site, "send?attempt=" + attempt + "&text=refused&file=1");
                assertThat(outcome(site, attempt)).contains(Text.of("problem_full"));
            }
            assertThat(pages.cleaner.searches).hasValue(1);

            String minutes = "<html><meta name=author content='Jo Bloggs'>Minutes";
            post(site, "attach?name=b&length=" + minutes.length(), minutes);
            post(site, "send?attempt=3&text=unseen&file=1&file=2");
            assertThat(outcome(site, 3)).contains("held back", "\"questioned\":[1]");
        }
    }

    private static String outcome(LocalSite site, int attempt) throws Exception {
        while (true) {
            String report = post(site, "step?attempt=" + attempt);
            if (report.contains(DONE) || report.contains("\"problem\"")) return report;
        }
    }

    private static String post(LocalSite site, String path) throws Exception {
        return post(site, path, "");
    }

    private static String post(LocalSite site, String path, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(site.revealUrl() + path + "&scripted=yes"))
                .POST(HttpRequest.BodyPublishers.ofString(body));
        try (var client = HttpClient.newHttpClient()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
