package org.hollowmere.lab.newsroom;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** Uses {@link SourceSession} as {@code hollowmere tip} does. */
final class SimSource extends Person {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int POLLS = 600;

    final int thread;
    final SourceKeys keys;

    long toldCountAt = -1;
    long firstTipAt;

    @Nullable
    HostRuns beforeFirstTip;

    /** Whether they know, in this visit, that the roster may be out of date. */
    private boolean warnedOfRoster;

    SimSource(World world, int thread, SourceKeys keys) {
        super(world, "source " + thread);
        this.thread = thread;
        this.keys = keys;
    }

    void tip(Step.Tip step) {
        start("sends a tip" + (step.fileBytes() == 0 ? "" : " with " + step.fileBytes() + " bytes"), process -> {
            Mail tip = world.truth.write(name, thread, false, file(step.fileBytes(), process));
            if (beforeFirstTip == null) {
                beforeFirstTip = HostRuns.of(world);
                firstTipAt = SimMachine.trueTime(world.scheduler);
            }
            SourceSession session = open(process);
            session.allowProvisional(takesRisks());
            if (sending != null) show(session.resume());
            warnedOfRoster = session.rosterWarning().isPresent() || takesRisks();
            session.rosterWarning().ifPresent(this::told);
            linger(step.writingSeconds());
            begin();
            sending = tip;
            for (int left = step.tries(); left > 0 && !tip.isConfirmed(); left--) send(session, tip);
        });
    }

    /** Returns once the program has ended, or has been killed. */
    void interruptTip(int fileBytes) throws InterruptedIOException {
        if (!done().isDone()) return;
        Mail earlier = sending;
        tip(new Step.Tip(thread, fileBytes, 1, 0));
        for (int left = POLLS; left > 0 && !done().isDone(); left--) {
            Futures.sleep(POLL);
            Mail tip = sending;
            if (tip == null || tip == earlier || tip.letters.stream().allMatch(item -> world.truth.copies(item) == 0))
                continue;
            world.log.note(name, "is killed");
            machine.kill();
            return;
        }
    }

    void readReplies(Step.ReadReplies step) {
        start("looks for replies", process -> {
            SourceSession session = open(process);
            for (int left = step.looks(); left > 1; left--) {
                look(session);
                pauseBetweenLooks();
            }
            SourceThread read = look(session);
            if (!step.thenDelete()) return;
            for (SourceThread.Reply reply : read.replies()) {
                Mail mail = world.truth.byText(reply.letter().text());
                mail.deletionAllowed = true;
                session.delete(reply);
                told(mail + " is deleted.");
                world.judge.onErased(this, List.of(mail));
            }
        });
    }

    /** Whether they send even when no host can check the roster. */
    boolean takesRisks() {
        return thread % 2 == 1;
    }

    private SourceSession open(SimProcess process) throws Problem {
        HostGroup hosts = dial(process);
        return new SourceSession(hosts, hosts.viewDirectory(1), keys);
    }

    private void send(SourceSession session, Mail tip) {
        tip.toldNotSent = false;

        try {
            SourceSession.Sent sent = session.send(tip.text, InMemoryFile.of(tip), Upload.ProgressListener.NONE);

            told(tip + " " + sent.describe());
            world.judge.onTipSent(this, tip, sent, warnedOfRoster);
        } catch (Problem e) {
            if (!warnedOfRoster && e.what().contains("there is a new warning")) {
                told(e.what());
                world.judge.onWarning(this, e.what());
                warnedOfRoster = true;
                send(session, tip);
                return;
            }
            onProblem(e);
            world.judge.onNotConfirmed(tip, e);
        }
    }

    private SourceThread look(SourceSession session) throws Problem, IOException {
        SourceThread read = session.read();
        show(read);
        for (SourceThread.Reply reply : read.replies()) {
            if (reply.letter().attachments().isEmpty()) continue;
            var file = new ByteArrayOutputStream();
            try {
                if (session.copyFile(reply, 0, file)) {
                    world.judge.onFileShown(this, reply.letter().text(), file.toByteArray(), List.of());
                } else {
                    world.judge.onFileSaidToBeLost(this, reply.letter().text());
                    world.judge.onFileShown(
                            this, reply.letter().text(), null, List.of(Text.of("source_file_lost", "")));
                }
            } catch (Problem e) {
                world.judge.onFileShown(this, reply.letter().text(), null, List.of(e.what()));
            }
        }
        return read;
    }

    private void show(SourceThread read) {
        read.warnings().forEach(this::told);
        read.describeTips().ifPresent(this::told);
        if (read.replies().isEmpty()) told(read.whyNoReplies());
        List<Judge.Shown> replies = read.replies().stream()
                .map(reply -> new Judge.Shown(reply.letter().text(), reply.from()))
                .toList();
        if (!replies.isEmpty()) world.log.note(name, "sees " + replies);
        world.judge.onRepliesShown(this, replies, read.warnings());
        if (read.complete()) world.judge.onTipsCounted(this, read.tipsStored());
    }

    /** A file whose upload failed is sent again, so that uploads are resumed. */
    private byte[] file(int length, SimProcess process) {
        Mail last = sending;
        if (length > 0 && last != null && last.file.length > 0 && !last.isConfirmed()) return last.file;
        return Bytes.random(process.random(), length);
    }
}
