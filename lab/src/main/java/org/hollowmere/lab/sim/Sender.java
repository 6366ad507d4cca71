package org.hollowmere.lab.sim;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.lab.scenario.Conversation;
import org.hollowmere.lab.scenario.Conversation.Kind;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.SendSchedule;
import org.hollowmere.lab.scenario.SendSchedule.Entry;
import org.jspecify.annotations.Nullable;

/** Executes one machine's send schedule, across the restarts of its router, and records each message's outcome. */
final class Sender {
    private final World world;
    private final ShardContext shardContext;
    private final Clock clock;
    private final SendSchedule sendSchedule;
    private final boolean sleeps;
    private final Map<Long, Talk> talks = new HashMap<>();
    private final IdentityHashMap<Stream, Outgoing> streams = new IdentityHashMap<>(8);

    /** What a sleeper's user has written between calls. Its wait begins when the next call has tunnels. */
    private final ArrayDeque<Entry> saved = new ArrayDeque<>(0);

    private boolean savesUp;

    /** A conversation that has begun and has messages still to come. */
    private static final class Talk {
        final Conversation conversation;
        int streamsOpened;
        boolean reached;

        @Nullable
        Outgoing current;

        Talk(Conversation conversation) {
            this.conversation = conversation;
        }

        boolean isProbe() {
            return conversation.kind() == Kind.PROBE;
        }

        int id() {
            return Math.toIntExact(conversation.id());
        }
    }

    private static final class Outgoing {
        final Talk talk;
        final Stream stream;
        final int number;
        final IntArrayList messageBySeq = new IntArrayList();
        final BitSet settled = new BitSet();
        /** Messages that wait for room in the window, as the application socket would make them. */
        final ArrayDeque<Entry> waiting = new ArrayDeque<>(1);

        boolean usable = true;
        boolean complete;

        Outgoing(Talk talk, Stream stream) {
            this.talk = talk;
            this.stream = stream;
            this.number = talk.streamsOpened++;
        }
    }

    Sender(World world, ShardContext shardContext, Clock clock, PlannedRouter planned) {
        this.world = world;
        this.shardContext = shardContext;
        this.clock = clock;
        this.sendSchedule = world.plan().sendSchedule(planned.index());
        this.sleeps = planned.line().sleeps();
        saveUp();
    }

    long nextAt() {
        return sendSchedule.nextAt();
    }

    void add(Conversation probes) {
        sendSchedule.add(probes);
    }

    /** Records the messages that are due while there is no router to give them to. */
    void skipDue() {
        while (sendSchedule.nextAt() <= clock.now()) {
            if (savesUp) saved.add(sendSchedule.next());
            else begin(sendSchedule.next());
        }
    }

    void sendDue(Application application) {
        while (sendSchedule.nextAt() <= clock.now()) {
            if (savesUp) saved.add(sendSchedule.next());
            else send(sendSchedule.next(), application);
        }
    }

    void saveUp() {
        savesUp = sleeps;
    }

    void sendSaved(Application application) {
        savesUp = false;
        while (!saved.isEmpty()) send(saved.remove(), application);
    }

    private void send(Entry entry, Application application) {
        Talk talk = begin(entry);
        if (talk.reached) return;
        try {
            Outgoing out = streamFor(talk, application);
            out.waiting.add(entry);
            out.complete = entry.isLast() || talk.isProbe();
            offer(out);
            if (!out.waiting.isEmpty())
                application.whenOverdue(OutcomeDeadline.REFUSE_AFTER_MILLIS, () -> giveUp(out, entry));
        } catch (Refused refused) {
            reject(talk, entry, refused.reason());
        }
    }

    private Talk begin(Entry entry) {
        Conversation conversation = entry.conversation();
        Talk talk = talks.computeIfAbsent(conversation.id(), _ -> new Talk(conversation));
        if (entry.isLast()) talks.remove(conversation.id());
        if (talk.isProbe()) return talk;
        long at = (sleeps ? clock.now() : entry.at()) - world.plan().trafficStart();
        if (entry.index() == 0)
            shardContext.history.conversation(at, talk.id(), conversation.from(), conversation.to());
        shardContext.history.scheduled(at, talk.id(), entry.index(), entry.size());
        return talk;
    }

    private Outgoing streamFor(Talk talk, Application application) throws Refused {
        if (talk.current != null && talk.current.usable && !talk.isProbe()) return talk.current;
        Conversation conversation = talk.conversation;
        Address to = conversation.kind() == Kind.DEAD
                ? world.plan().targetKeys(conversation).address(shardContext.crypto)
                : world.addressIndex().addresses().get(conversation.to());
        var out = new Outgoing(talk, application.connect(conversation.from(), to));
        streams.put(out.stream, out);
        talk.current = out;
        return out;
    }

    private void offer(Outgoing out) {
        Talk talk = out.talk;
        while (!out.waiting.isEmpty()
                && out.stream.hasRoomFor(
                        talk.conversation.sizes()[out.waiting.element().index()])) {
            Entry entry = out.waiting.remove();
            try {
                long seq = out.stream.send(new Message(world.plan().payloads().make(talk.conversation, entry.index())));
                out.messageBySeq.add(entry.index());
                if (!talk.isProbe()) {
                    shardContext.history.accepted(clock.forHistory(), talk.id(), entry.index(), out.number, seq);
                }
            } catch (Refused refused) {
                reject(talk, entry, refused.reason());
            }
        }
        if (out.complete && out.waiting.isEmpty()) out.stream.close();
    }

    private void giveUp(Outgoing out, Entry entry) {
        if (!out.waiting.remove(entry)) return;
        reject(out.talk, entry, Reason.NO_CAPACITY);
        offer(out);
    }

    private void reject(Talk talk, Entry entry, Reason reason) {
        if (talk.isProbe()) return;
        shardContext.tally.failed++;
        shardContext.history.rejected(clock.forHistory(), talk.id(), entry.index(), reason);
    }

    void onRoom(Stream stream) {
        Outgoing out = streams.get(stream);
        if (out != null && !out.waiting.isEmpty()) offer(out);
    }

    void onDelivered(Stream stream, long seq) {
        Outgoing out = sentOn(stream);
        int message = settle(out, seq);
        if (out.talk.isProbe()) {
            // A probe cannot choose its slot. It counts for the one that it has reached, and its series goes on until
            // that is the right one.
            int reached = world.plan()
                    .slotsOf(out.talk.conversation.to())
                    .get(stream.slot().number());
            out.talk.reached |= reached == out.talk.conversation.to();
            shardContext.history.probed(clock.forHistory(), reached);
        } else {
            shardContext.tally.delivered++;
            shardContext.history.delivered(clock.forHistory(), out.talk.id(), message);
        }
    }

    void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        fail(sentOn(stream), seq, outcome, reason);
    }

    void onClosed(Stream stream, Reason reason) {
        Outgoing out = streams.remove(stream);
        if (out != null) end(out, reason);
    }

    /** The application's socket has closed, so every pending message has failed with an unknown outcome. */
    void loseRouter() {
        for (Outgoing out : streams.values()) {
            for (int seq = 0; seq < out.messageBySeq.size(); seq++) {
                if (!out.settled.get(seq)) fail(out, seq, Outcome.UNKNOWN, Reason.STREAM_CLOSED);
            }
            end(out, Reason.STREAM_CLOSED);
        }
        streams.clear();
        saveUp();
    }

    private void fail(Outgoing out, long seq, Outcome outcome, Reason reason) {
        int message = settle(out, seq);
        out.usable = false;
        if (out.talk.isProbe()) return;
        if (out.talk.conversation.kind() == Kind.MEASURED) shardContext.tally.failed++;
        shardContext.history.failed(clock.forHistory(), out.talk.id(), message, outcome, reason);
    }

    private void end(Outgoing out, Reason reason) {
        out.usable = false;
        while (!out.waiting.isEmpty()) reject(out.talk, out.waiting.remove(), reason);
    }

    private Outgoing sentOn(Stream stream) {
        Outgoing out = streams.get(stream);
        if (out == null) throw new IllegalStateException("an outcome on a stream that is closed, or that sent nothing");
        return out;
    }

    private static int settle(Outgoing out, long seq) {
        if (seq >= out.messageBySeq.size()) throw new IllegalStateException("an outcome for a message never sent");
        out.settled.set((int) seq);
        return out.messageBySeq.get((int) seq);
    }
}
