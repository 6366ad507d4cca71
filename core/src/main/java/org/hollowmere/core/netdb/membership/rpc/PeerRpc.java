package org.hollowmere.core.netdb.membership.rpc;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.Parts;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Requests over a direct link to another router. They identify this router, so they are never made for a destination.
 */
public class PeerRpc {
    static final int MAX_PARTS = 128;
    private static final long ANSWER_WITHIN_MILLIS = 8_000;
    /** A handshake, a question, and one of them again. */
    private static final int LATE_ROUND_TRIPS = 3;

    /** A call waits for our own thread to dial, to ask, and to read the answer, which may be behind others. */
    private static final int OWN_TURNS = 4;

    private static final long MAX_OWN_DELAY_MILLIS = 15_000;

    private static final long BEHIND_MILLIS = 100;

    /** Each call has exactly one answer or failure. A malformed answer is a failure. */
    public interface Caller {
        default void onCalling(long id) {}

        /** A part of the answer has come, but not the last. */
        default void onPart() {}

        /** Until when to wait, if that is longer than usual. It is asked again then. */
        default long deadline() {
            return Long.MIN_VALUE;
        }

        void onAnswer(WireReader answer) throws Malformed;

        void onFailure();
    }

    private record Call(Link link, Caller caller, Parts parts, long madeAt, Timer timeout) {}

    private final Environment env;
    private final Links links;
    private final Map<Long, Call> open = new LinkedHashMap<>();

    public PeerRpc(Environment env, Links links) {
        this.env = env;
        this.links = links;
    }

    /** A timer that is due once calls are no longer held back. Only those of a source's start ever are. */
    public Timer whenOpen(Runnable action) {
        return env.timers().after(0, action);
    }

    public void call(Contact to, int type, byte[] question, Caller caller) {
        call(type == NetDbFrame.PING ? links.dialPrompted(to) : links.dial(to), type, question, caller);
    }

    /** Calls on a new link, since an existing one may be silent only because our own address has changed. */
    public void callAfresh(Contact to, int type, byte[] question, Caller caller) {
        call(links.dialApart(to), type, question, caller);
    }

    /** Calls whoever is at the other end of that link. */
    public void callBack(Link link, int type, byte[] question, Caller caller) {
        call(link, type, question, caller);
    }

    protected final void call(@Nullable Link link, int type, byte[] question, Caller caller) {
        long id = env.random().nextLong();
        caller.onCalling(id);
        call(link, type, id, question, caller);
    }

    protected final void call(@Nullable Link link, int type, long id, byte[] question, Caller caller) {
        if (link == null) {
            env.timers().defer(caller::onFailure);
            return;
        }
        open.put(
                id,
                new Call(
                        link,
                        caller,
                        new Parts(MAX_PARTS),
                        env.now(),
                        env.timers().after(ANSWER_WITHIN_MILLIS, () -> onTimeout(id))));
        link.send(frame(type, id, question));
    }

    public static byte[] frame(int type, long id, byte[] question) {
        return new WireWriter().u8(type).i64(id).bytes(question).toBytes();
    }

    /** The routers through which all other calls pass, if there are any. */
    public List<Contact> proxies() {
        return List.of();
    }

    /** Whether any peer has been heard since then, which shows that our own connection works. */
    public boolean heardSince(long time) {
        return links.heardAt() > time;
    }

    /** Whether a call that was made then, and has just failed, shows anything of its target. */
    public boolean couldCallSince(long time) {
        return heardSince(time);
    }

    /** How much longer than usual a live peer may take just now. */
    public long delayMillis() {
        return LATE_ROUND_TRIPS * links.load().worstDelayMillis() + ownDelayMillis();
    }

    /**
     * The part of that which is due to our own thread's being short of CPU. Asking others meanwhile would bring no answer
     * sooner, and their handshakes and answers would put the thread further behind.
     */
    public long ownDelayMillis() {
        return Math.min(OWN_TURNS * links.load().lag().latestMillis(), MAX_OWN_DELAY_MILLIS);
    }

    public boolean isUplinkBacklogged() {
        return links.queueDelayMillis(Link.Priority.EXPEDITED) >= BEHIND_MILLIS;
    }

    /** A long answer is sent at best-effort priority. */
    public static void answer(Link link, long id, byte[] answer) {
        List<byte[]> parts = Parts.split(id, answer);
        for (byte[] part : parts) sendPart(link, part, parts.size());
    }

    static void sendPart(Link link, byte[] part, int count) {
        byte[] frame = NetDbFrame.of(NetDbFrame.RETURN, part);
        link.send(frame, 0, frame.length, count > 8 ? Link.Priority.BEST_EFFORT : Link.Priority.EXPEDITED, null);
    }

    public void onReturn(Link link, long id, WireReader in) throws Malformed {
        Call call = open.get(id);
        if (call == null || call.link != link) return;
        byte[] answer = call.parts.add(in);
        if (answer == null) {
            call.caller.onPart();
            return;
        }
        open.remove(id);
        call.timeout.cancel();
        try {
            call.caller.onAnswer(new WireReader(answer));
        } catch (Malformed _) {
            call.caller.onFailure();
        }
    }

    public void onClosed(Link link) {
        if (open.isEmpty()) return;
        for (long id : List.copyOf(open.keySet())) {
            Call call = open.get(id);
            if (call != null && call.link == link) fail(id);
        }
    }

    private void onTimeout(long id) {
        Call call = Objects.requireNonNull(open.get(id));
        long deadline = Math.max(call.caller.deadline(), call.madeAt + ANSWER_WITHIN_MILLIS + delayMillis());
        if (env.now() < deadline) call.timeout.at(deadline);
        else fail(id);
    }

    private void fail(long id) {
        Call call = Objects.requireNonNull(open.remove(id));
        call.timeout.cancel();
        call.caller.onFailure();
    }
}
