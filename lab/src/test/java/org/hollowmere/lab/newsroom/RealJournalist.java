package org.hollowmere.lab.newsroom;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Json;
import org.hollowmere.lab.newsroom.RealCrowd.Said;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.StoredLetter;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** An open desk in a {@link RealCrowd}. Cy is away until the end, and so sees only what the hosts have kept. */
final class RealJournalist implements RealCrowd.Member {
    private static final int SECONDS_BETWEEN_CHECKS = 15;
    private static final int DELETED_AT_ONCE = 8;

    private final RealCrowd crowd;
    private final JournalistStore desk;
    private final RealProgram<HostSync> program;
    private final String name;
    private final Path exports;

    /** The last arrival in each thread that has been read with all its files. */
    private final Map<ThreadId, Long> known = new HashMap<>();

    RealJournalist(RealCrowd crowd, JournalistStore desk, Path exports) throws Problem {
        this.crowd = crowd;
        this.desk = desk;
        this.exports = exports;
        program = new RealProgram<>(desk::startRouter, desk::connect);
        name = desk.profile().name();
    }

    @Override
    public void act() throws IOException, InterruptedException {
        Thread.sleep(Duration.ofSeconds(1));
        if (isAway()) return;
        List<ThreadId> fresh = sweep(check());
        Collections.shuffle(fresh);
        double until = RealCrowd.now() + SECONDS_BETWEEN_CHECKS;
        for (ThreadId thread : fresh) {
            if (RealCrowd.now() < until && RealCrowd.isLoading()) reply(thread);
        }
        var quiet = new ArrayList<>(known.keySet());
        quiet.removeAll(fresh);
        Collections.shuffle(quiet);
        if (RealCrowd.isLoading()) delete(quiet.subList(0, Math.min(quiet.size() / 2, DELETED_AT_ONCE)));
    }

    @Override
    public void settle() throws IOException {
        if (!isAway()) lastCheck().print();
    }

    @Override
    public void lookForTheLastTime() throws IOException, Problem {
        known.clear();
        Said check = lastCheck();
        check.fields.put("last", true);
        // The checker's search for plain text must find this.
        for (ThreadId thread : sweep(check).stream().limit(1).toList())
            Export.write(desk, thread, exports.resolve(name));
    }

    private boolean isAway() {
        return name.equals("Cy");
    }

    private Said check() throws IOException {
        var said = new Said("list", name, program);
        return said.of(() -> {
            said.words.addAll(program.hosts().sync());
            said.words.addAll(program.hosts().download(Upload.ProgressListener.NONE));
        });
    }

    private Said lastCheck() throws IOException {
        Said check = check();
        for (int tries = 1;
                tries < 3 && (!check.isWhole() || check.says("again.") || check.says("not caught up"));
                tries++) {
            check.print();
            check = check();
        }
        return check;
    }

    /** Reads all that is new, so that the history says what the check has fetched. */
    private List<ThreadId> sweep(Said check) throws IOException {
        var fresh = new ArrayList<ThreadId>();
        for (ThreadSummary thread : desk.inbox().threads()) {
            if (known.getOrDefault(thread.id(), -1L) == thread.lastArrival()) continue;
            known.put(thread.id(), thread.lastArrival());
            var _ = read(thread.id());
            fresh.add(thread.id());
        }
        check.fields.put("swept", RealCrowd.now());
        check.print();
        return fresh;
    }

    /** Returns the names of its letters. */
    private List<Object> read(ThreadId thread) throws IOException {
        Said said = about("read", thread);
        var names = new ArrayList<Object>();
        said.of(() -> {
                    for (StoredLetter stored : desk.inbox().letters(thread)) {
                        Letter letter = stored.letter();
                        Map<String, Object> row = RealCrowd.describe(letter.text());
                        String from = letter.isReply() ? stored.author() : "source";
                        row.putAll(Json.object("reply", letter.isReply(), "from", from, "files", filesOf(letter)));
                        said.rows.add(row);
                        names.add(row.get("msg"));
                    }
                })
                .print();
        return names;
    }

    private List<List<String>> filesOf(Letter letter) throws IOException {
        FilesLink link = letter.files();
        if (link == null) return List.of();
        if (!desk.attachments().has(link)) {
            known.remove(letter.thread().id());
            return List.of();
        }
        var file = new ByteArrayOutputStream();
        desk.attachments().copy(letter, 0, file);
        return List.of(List.of("file", RealCrowd.digest(file.toByteArray())));
    }

    private void reply(ThreadId thread) throws IOException {
        Said said = about("reply", thread);
        RealCrowd.Draft draft = crowd.compose(said);
        said.of(() -> {
                    int copies =
                            program.hosts().reply(thread, draft.text(), draft.files(), Upload.ProgressListener.NONE);
                    if (copies == 0) throw Text.problem("reply_kept");
                    said.rows.add(Json.object("copies", copies));
                })
                .print();
    }

    /** All at once, as on the page, and recorded as a command for each. */
    private void delete(List<ThreadId> threads) throws IOException {
        if (threads.isEmpty()) return;
        var each = new ArrayList<Map<String, Object>>();
        for (ThreadId thread : threads) each.add(Json.object("thread", Encoding.hex(thread), "msgs", read(thread)));
        desk.inbox()
                .onListed(desk.inbox().threads().stream()
                        .filter(it -> threads.contains(it.id()))
                        .toList());
        var said = new Said("delete", name, program);
        if (!said.of(() ->
                        said.rows.add(Json.object("confirmed", program.hosts().delete(threads))))
                .failed) threads.forEach(known::remove);
        for (Map<String, Object> thread : each) {
            said.fields.putAll(thread);
            said.print();
        }
    }

    private Said about(String kind, ThreadId thread) {
        var said = new Said(kind, name, program);
        said.fields.put("thread", Encoding.hex(thread));
        return said;
    }
}
