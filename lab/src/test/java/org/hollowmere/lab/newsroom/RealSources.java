package org.hollowmere.lab.newsroom;

import static org.hollowmere.lab.newsroom.RealCrowd.chance;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.newsroom.RealCrowd.Said;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** Sources of a {@link RealCrowd} who come one after another. */
final class RealSources implements RealCrowd.Member {
    private record Source(String name, SourceKeys keys, boolean consents) {}

    private final RealCrowd crowd;
    private final RealProgram<HostGroup> program;
    private final NewsroomId newsroom;
    private final SecureRandom random = new SecureRandom();
    private final List<Source> sources = new ArrayList<>();
    private final Set<String> haveCome = new HashSet<>();
    private @Nullable SourceSession visit;

    RealSources(RealCrowd crowd, RealProgram<HostGroup> program, NewsroomId newsroom) {
        this.crowd = crowd;
        this.program = program;
        this.newsroom = newsroom;
    }

    /** One visit, of a new source or an earlier one. */
    @Override
    public void act() throws IOException, InterruptedException {
        visit = null;
        Source source;
        if (sources.isEmpty() || chance(0.7)) {
            source = new Source("s" + crowd.nextId(), new SourceKeys(newsroom, Seed.generate(random)), chance(0.5));
            sources.add(source);
        } else {
            source = sources.get(random.nextInt(sources.size()));
            Said look = look(source, chance(0.25));
            look.print();
            if (look.failed) {
                Thread.sleep(Duration.ofSeconds(1));
                return;
            }
        }
        do {
            Said tip = send(source);
            tip.print();
            if (tip.failed) Thread.sleep(Duration.ofSeconds(1));
        } while (chance(0.7) && RealCrowd.isLoading());
    }

    @Override
    public void lookForTheLastTime() throws IOException {
        for (Source source : sources) {
            Said look = look(source, false);
            for (int tries = 1; tries < 3 && !look.isWhole(); tries++) {
                look.print();
                look = look(source, false);
            }
            look.fields.put("last", true);
            look.print();
        }
    }

    private Said send(Source source) throws IOException {
        var said = new Said("send", source.name, program);
        said.fields.put("agreed", source.consents);
        RealCrowd.Draft draft = crowd.compose(said);
        return said.of(() -> {
            SourceSession session = visit == null ? resume(source, said) : visit;
            session.allowProvisional(source.consents);
            if (!source.consents && session.rosterWarning().isPresent()) {
                visit = null;
                throw Text.problem("unchecked_roster");
            }
            SourceSession.Sent sent = session.send(draft.text(), draft.files(), Upload.ProgressListener.NONE);
            said.words.add(sent.describe());
            boolean provisional = sent.describe().contains(Text.of("sent_provisional"));
            said.rows.add(Json.object("copies", sent.copies(), "readers", sent.readers(), "provisional", provisional));
        });
    }

    private Said look(Source source, boolean thenDelete) throws IOException {
        var said = new Said("replies", source.name, program);
        var saved = new ArrayList<String>();
        said.fields.putAll(Json.object("delete", thenDelete, "saved", saved));
        return said.of(() -> {
            SourceSession session = open(source);
            SourceThread thread = session.read();
            visit = session;
            haveCome.add(source.name);
            said.words.addAll(thread.warnings());
            thread.describeTips().ifPresent(said.words::add);
            if (thread.replies().isEmpty()) said.words.add(thread.whyNoReplies());
            for (SourceThread.Reply reply : thread.replies()) {
                Map<String, Object> row = RealCrowd.describe(reply.letter().text());
                row.put("from", reply.from());
                said.rows.add(row);
                if (reply.letter().attachments().isEmpty()) continue;
                var file = new ByteArrayOutputStream();
                if (session.copyFile(reply, 0, file)) saved.add(RealCrowd.digest(file.toByteArray()));
            }
            if (!thenDelete) return;
            for (SourceThread.Reply reply : thread.replies()) session.delete(reply);
        });
    }

    private SourceSession open(Source source) throws Problem {
        HostGroup hosts = program.hosts();
        return new SourceSession(hosts, hosts.viewDirectory(1), source.keys);
    }

    /** As {@code tip send} begins. */
    private SourceSession resume(Source source, Said said) throws Problem {
        SourceSession session = open(source);
        if (!haveCome.add(source.name)) said.words.addAll(session.resume().warnings());
        visit = session;
        return session;
    }
}
