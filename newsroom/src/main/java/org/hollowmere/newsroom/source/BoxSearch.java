package org.hollowmere.newsroom.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry.Founding;
import org.hollowmere.newsroom.format.RosterEntry.Renewal;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadKeys;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.MailFetch;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;
import org.hollowmere.store.record.Selection;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/**
 * Reads a source's boxes of every day on which there can have been mail. The retention is no limit, since hosts keep a
 * letter that no desk has fetched.
 */
final class BoxSearch {
    /** Three years. The texts that say what is stored name it. */
    static final int MAX_DAYS = 1096;

    private BoxSearch() {}

    /**
     * Returns the last page of each listing, the newest days first. They are read side by side, so several threads call the
     * reader.
     */
    static List<Page> run(HostGroup hosts, Roster roster, SourceKeys keys, int today, MailFetch.Reader reader)
            throws Problem {
        ThreadKeys thread = keys.thread();
        int first = firstDay(roster, today);
        boolean early = roster.all(Founding.class).anyMatch(Founding::hasEarlyMail);
        Function<Integer, Stream<MailboxTag>> boxes = day -> Stream.concat(
                Stream.of(keys.box(day), thread.replyBox(day)),
                early ? Stream.of(thread.earlyTipBox(day), thread.earlyReplyBox(day)) : Stream.empty());
        List<List<Integer>> listings = IntStream.iterate(today + 1, day -> day >= first, day -> day - 1)
                .boxed()
                .gather(Gatherers.windowFixed(Selection.MAX_BOXES / (early ? 4 : 2)))
                .toList();
        var tasks = new ArrayList<Task>();
        var results = new ArrayList<CompletableFuture<Page>>();
        try {
            for (List<Integer> days : listings.subList(1, listings.size())) {
                var result = new CompletableFuture<Page>();
                results.add(result);
                tasks.add(Platform.current().start(() -> {
                    try {
                        result.complete(read(hosts, days.stream().flatMap(boxes), reader));
                    } catch (Problem | IOException | RuntimeException | Error e) {
                        result.completeExceptionally(e);
                    }
                }));
            }
            var pages = new ArrayList<>(
                    List.of(read(hosts, listings.getFirst().stream().flatMap(boxes), reader)));
            for (CompletableFuture<Page> result : results) pages.add(Futures.await(result));
            return pages;
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        } catch (IOException e) {
            if (e.getCause() instanceof Problem problem) throw problem;
            throw new AssertionError("the reader keeps nothing on a disk", e);
        } finally {
            tasks.forEach(Task::interrupt);
        }
    }

    /** A roster shows when its newsroom began, unless that was migrated, or a spent renewal has been dropped. */
    private static int firstDay(Roster roster, int today) {
        boolean showsBeginning = roster.all(Founding.class).allMatch(founding -> founding.origin() == 0)
                && roster.all(Renewal.class).map(Renewal::number).distinct().count()
                        == roster.terms().number();
        int began = showsBeginning
                ? roster.all(Renewal.class).mapToInt(Renewal::signedOn).min().orElseThrow()
                : 0;
        // The signer's clock may have been a day ahead.
        return Math.clamp(began - 1L, today - MAX_DAYS, roster.oldestStoredDay(today));
    }

    private static Page read(HostGroup hosts, Stream<MailboxTag> boxes, MailFetch.Reader reader)
            throws Problem, IOException {
        return MailFetch.run(hosts, Records.inBoxes(boxes.toList()), new byte[0], Cursor.START, reader);
    }
}
