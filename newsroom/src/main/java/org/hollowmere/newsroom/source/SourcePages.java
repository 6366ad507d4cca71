package org.hollowmere.newsroom.source;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.hollowmere.cleaner.MetadataCleaner;
import org.hollowmere.cleaner.Screener;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.DirectoryView;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.rpc.WitnessStore;
import org.hollowmere.newsroom.web.LocalSite;
import org.hollowmere.newsroom.web.WebRequest;
import org.hollowmere.node.Machine;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The source's side: the invitation, whose it is, the phrase, and the conversation. It writes nothing to a disk. */
public final class SourcePages implements LocalSite.Pages {
    /** The waiting page, after Continue was pressed before its time. */
    private static final String TOO_EARLY = "?early=yes";

    private record Newsroom(Invitation invitation, HostGroup hosts, DirectoryView view, boolean smallNetwork) {
        Roster.Terms terms() {
            return view.directory().roster().terms();
        }
    }

    /** No router runs yet, since the last visit may be too recent. */
    private record Planned(Invitation invitation, BootstrapOptions joining, boolean byItsRouters) {}

    /** The router has joined the network, and has not called the newsroom yet. */
    private record Joined(Invitation invitation, HostGroup hosts, boolean smallNetwork, CallWait callWait) {
        Duration untilCall() {
            return callWait.left();
        }
    }

    private final BootstrapOptions joining;
    private final RandomDelay beforeCalling;
    private final WitnessStore witnesses;
    private final VisitGap gap;
    private final BridgeChoice bridges = new BridgeChoice();
    private volatile String invitationText;
    private volatile @Nullable ClientRouter router;
    private volatile @Nullable Planned planned;
    private volatile @Nullable Joined waiting;
    private volatile @Nullable Newsroom newsroom;
    private volatile @Nullable ConversationPage conversation;

    /** What is being written outlasts a change of phrase. */
    private final ConversationPage.Unsent unsent;

    /** Empty if the source has typed theirs. */
    private volatile Optional<Phrase> newPhrase = Optional.empty();

    private volatile boolean phraseKept;

    /** As it was typed. It is offered for correction only if it has opened nothing. */
    private volatile String typedPhrase = "";

    /** {@code invitation} fills in the first page, and may be empty. */
    public SourcePages(BootstrapOptions joining, String invitation) {
        this(joining, invitation, RandomDelay.beforeCalling(joining));
    }

    public SourcePages(BootstrapOptions joining, String invitation, RandomDelay beforeCalling) {
        this(joining, invitation, beforeCalling, VisitGap.of(joining, beforeCalling));
    }

    SourcePages(BootstrapOptions joining, String invitation, RandomDelay beforeCalling, VisitGap gap) {
        this(joining, invitation, beforeCalling, gap, WitnessStore.offDisk(joining), new MetadataCleaner());
    }

    /** With all that it takes from its machine, for a browser's tab. */
    public SourcePages(
            BootstrapOptions joining,
            String invitation,
            RandomDelay beforeCalling,
            VisitGap gap,
            WitnessStore witnesses,
            Screener screener) {
        this.gap = gap;
        this.joining = joining;
        this.beforeCalling = beforeCalling;
        this.witnesses = witnesses;
        unsent = new ConversationPage.Unsent(screener);
        invitationText = invitation;
    }

    @Override
    public void serve(WebRequest request) throws IOException {
        ConversationPage open = conversation;
        try {
            switch (request.route()) {
                case "GET" -> show(request, null);
                case "POST invitation" -> connect(request);
                case "POST bridges" -> keepBridges(request);
                case "POST call" -> endWait(request);
                case "POST back" -> forgetNewsroom(request);
                case "POST other-phrase" -> forgetPhrase(request);
                case "POST first" -> begin(request, Optional.empty());
                case "POST return" -> begin(request, Optional.of(Phrases.parse(request.field("phrase"))));
                case "POST kept" -> {
                    phraseKept = true;
                    request.redirect("");
                }
                default -> {
                    if (open == null) request.redirect("");
                    else open.serve(request);
                }
            }
        } catch (Problem e) {
            if (request.wantsPage()) show(request, e);
            else request.fail(e);
        }
    }

    @Override
    public Map<String, Object> state() {
        Joined joined = waiting;
        if (planned != null) return Json.object("activity", describeWait(gap.untilNext()));
        if (joined != null) return Json.object("activity", describeWait(joined.untilCall()));
        ConversationPage open = conversation;
        return open == null ? Map.of() : open.state();
    }

    @Override
    public boolean isTranslated() {
        return true;
    }

    @Override
    public void keepTyped(WebRequest form) throws IOException {
        if (conversation != null) return;
        if (!form.fields("phrase").isEmpty()) typedPhrase = form.field("phrase");
        if (!form.fields("invitation").isEmpty() && newsroom == null) invitationText = form.field("invitation");
    }

    @Override
    public List<String> lastAdvice() {
        Newsroom at = newsroom;
        if (at == null || conversation == null) return List.of();
        int retention = at.terms().retentionDays();
        return List.of(
                Text.of("source_closed_keep"),
                Text.of("source_closed_return", retention),
                Text.of("source_closed_traces"));
    }

    @Override
    public void close() {
        unsent.close();
        if (router != null) router.close();
    }

    private synchronized void connect(WebRequest request) throws IOException, Problem {
        if (conversation != null) {
            if (bridges.differsFrom(request)) throw Text.problem("bridge_too_late");
            request.redirect("");
            return;
        }
        // Before anything can fail, so that no earlier way of joining outlasts this choice.
        bridges.take(request);
        invitationText = request.field("invitation");
        planned = null;
        waiting = null;
        newsroom = null;
        if (router != null) router.close();
        Invitation invitation = Invitations.fromLink(invitationText);
        boolean consented = !request.field("use-its-routers").isEmpty();
        BootstrapOptions chosen = BridgeChoice.through(bridges.text(), joining);
        if (lacksAWay(chosen)) throw Text.problem("needs_bridge");
        if (consented
                && joining.isPrivateNetwork()
                && !joining.by(invitation.routers()).isPrivateNetwork())
            throw Text.problem("public_routers_on_testnet");
        join(request, new Planned(invitation, consented ? chosen.by(invitation.routers()) : chosen, consented), false);
    }

    /** As they are pasted, for a page that is loaded again. Once a visit has begun, only Continue changes them. */
    private synchronized void keepBridges(WebRequest request) throws IOException {
        if (planned == null && waiting == null && newsroom == null) bridges.take(request);
        request.json(Json.object());
    }

    private void join(WebRequest request, Planned visit, boolean atOnce) throws IOException, Problem {
        Invitation invitation = visit.invitation;
        planned = null;
        try {
            if (!request.field("use-mirror").isEmpty() && visit.joining.mayAskMirror())
                joining.network().refreshFromMirror();
            ClientRouter.checkCards(visit.joining);
            if (!atOnce && !gap.tryBegin()) {
                planned = visit;
            } else {
                ClientRouter started = ClientRouter.start(visit.joining, new byte[0], witnesses);
                router = started;
                gap.onStarted(started::isRunning);
                reach(started, invitation);
            }
            request.redirect(planned != null && request.path().equals("call") ? TOO_EARLY : "");
        } catch (Problem e) {
            if (e.key().equals(ClientRouter.STRANDED)
                    && request.field("use-mirror").isEmpty()) {
                request.page(
                        "source/mirror",
                        Json.object(
                                "invitation",
                                invitationText,
                                "warning",
                                joining.network().mirrorWarning()));
                return;
            }
            if (visit.byItsRouters || invitation.routers().isEmpty() || (router != null && router.hasJoined())) throw e;
            request.page(
                    "source/routers",
                    Json.object("invitation", invitationText),
                    joining.allCards().isEmpty() ? null : e);
        }
    }

    private void reach(ClientRouter started, Invitation invitation) throws Problem {
        HostGroup hosts = started.reach(invitation);
        var wait = CallWait.begin(beforeCalling, started::isRunning);
        var joined = new Joined(invitation, hosts, started.isTooSmallToHideIn(), wait);
        if (joined.untilCall().isZero()) call(joined);
        else waiting = joined;
    }

    private synchronized void endWait(WebRequest request) throws IOException, Problem {
        boolean atOnce = !request.field("now").isEmpty();
        Planned visit = planned;
        if (visit != null) {
            join(request, visit, atOnce);
            return;
        }
        Joined joined = waiting;
        if (joined != null && (joined.untilCall().isZero() || atOnce)) call(joined);
        request.redirect(waiting != null ? TOO_EARLY : "");
    }

    private void call(Joined joined) throws Problem {
        newsroom = new Newsroom(joined.invitation, joined.hosts, joined.hosts.viewDirectory(1), joined.smallNetwork);
        waiting = null;
    }

    private synchronized void forgetNewsroom(WebRequest request) throws IOException {
        planned = null;
        waiting = null;
        typedPhrase = "";
        if (conversation == null) newsroom = null;
        request.redirect("");
    }

    private synchronized void forgetPhrase(WebRequest request) throws IOException, Problem {
        ConversationPage open = conversation;
        if (open != null && mayForgetPhrase(open)) {
            open.leave(request);
            if (!open.mayBeMistyped()) typedPhrase = "";
            conversation = null;
            newPhrase = Optional.empty();
            phraseKept = false;
        }
        request.redirect("");
    }

    /** Not a new one that a message may have gone out under, since this visit is the last that can show it. */
    private boolean mayForgetPhrase(ConversationPage open) {
        return newPhrase.isEmpty() || !open.hasTriedToSend();
    }

    private synchronized void begin(WebRequest request, Optional<Phrase> typed) throws IOException, Problem {
        Newsroom at = newsroom;
        if (at != null && conversation == null) {
            DirectoryView view = at.hosts.viewDirectory(1);
            if (typed.isEmpty()) SourceSession.checkOpen(view, at.hosts.dayForWriting());
            Phrase phrase = typed.orElseGet(() -> Phrase.generate(new SecureRandom()));
            var session = new SourceSession(at.hosts, view, phrase.stretch(at.invitation.newsroom()));
            var opened = new ConversationPage(session, unsent, Optional.of(phrase));
            if (typed.isPresent()) opened.resume();
            else newPhrase = Optional.of(phrase);
            typedPhrase = request.field("phrase");
            conversation = opened;
        }
        request.redirect("");
    }

    private void show(WebRequest request, @Nullable Problem problem) throws IOException {
        Newsroom at = newsroom;
        ConversationPage open = conversation;
        Joined joined = waiting;
        if (planned != null) {
            showWait(request, false, true, gap.untilNext(), problem);
            return;
        }
        if (joined != null) {
            showWait(request, joined.smallNetwork, false, joined.untilCall(), problem);
            return;
        }
        if (at == null) {
            String cards = bridges.text();
            request.page(
                    "source/invitation",
                    Json.object(
                            "invitation",
                            invitationText,
                            "bridges",
                            cards,
                            "has_bridges",
                            !cards.isBlank() || lacksAWay(joining)),
                    problem);
            return;
        }
        Map<String, Object> values = describe(at);
        values.put("notices", joining.network().notices());
        if (open == null) {
            boolean returning = request.path().equals("return");
            values.putAll(
                    Json.object("phrase", returning ? request.field("phrase") : typedPhrase, "returning", returning));
            request.page("source/newsroom", values, problem);
        } else {
            values.put("phrase", newPhrase.map(Phrase::revealText).orElse(""));
            values.putAll(open.describe());
            values.put("may_forget_phrase", mayForgetPhrase(open));
            request.page(
                    newPhrase.isPresent() && !phraseKept ? "source/phrase" : "source/conversation", values, problem);
        }
    }

    private static void showWait(
            WebRequest request, boolean smallNetwork, boolean offline, Duration left, @Nullable Problem problem)
            throws IOException {
        Map<String, Object> values = Json.object("small_network", smallNetwork, "offline", offline);
        values.putAll(Json.object(
                "activity", describeWait(left), "early", !request.field("early").isEmpty()));
        request.page("source/waiting", values, problem);
    }

    private static boolean lacksAWay(BootstrapOptions joining) {
        return joining.bridges().isEmpty() && !Machine.linked().hasUdp();
    }

    private static String describeWait(Duration left) {
        return left.isZero() ? "" : Text.of("source_wait_left", Text.clock(left));
    }

    private static Map<String, Object> describe(Newsroom at) {
        Roster.Terms terms = at.terms();
        Map<String, Object> values = Json.object("newsroom", terms.name(), "small_network", at.smallNetwork);
        values.put("fingerprint", at.invitation.newsroom().fingerprint());
        values.put(
                "journalists",
                terms.journalists().stream().map(Journalist::name).collect(Collectors.joining(", ")));
        values.put("retention", Text.of("source_retention", terms.retentionDays()));
        return values;
    }
}
