package org.hollowmere.core.netdb.membership.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/**
 * Begins the visit of a source or a desk whose list of cards is too short to show which of them may be far ends. It
 * dials only the lowest, and asks each other card through that one for its {@link Referral}.
 *
 * <p>Nothing else is asked until that is over, since a lone proxy could choose who seems alive. It can withhold a
 * referral but not forge one, and a card whose referral does not come is dialled after all.
 */
final class CardCheck {
    private final Timers timers;
    private final Proxies proxies;
    private final Timer deadline;
    private final List<Timer> waiting = new ArrayList<>();
    private boolean hadMoreTime;

    /** @param askForReferral must call through the proxies, though the check is not over */
    CardCheck(Timers timers, Proxies proxies, PeerRpc rpc, BiConsumer<Contact, PeerRpc.Caller> askForReferral) {
        this.timers = timers;
        this.proxies = proxies;
        long startedAt = timers.now();
        deadline = timers.timer(() -> onDeadline(rpc.heardSince(startedAt)));
        if (isOver()) return;
        deadline.after(RestartTimers.FIRST_PEERS_TIMEOUT);
        for (Contact card : proxies.uncheckedCards())
            timers.after(0, () -> askForReferral.accept(card, callerOf(card)));
    }

    boolean isOver() {
        return proxies.uncheckedCards().isEmpty();
    }

    /** A timer that is due once the check is over. */
    Timer whenOver(Runnable action) {
        Timer timer = timers.timer(action);
        if (isOver()) timer.after(0);
        else waiting.add(timer);
        return timer;
    }

    private PeerRpc.Caller callerOf(Contact card) {
        return new PeerRpc.Caller() {
            @Override
            public void onAnswer(WireReader answer) throws Malformed {
                onChecked(card, Referral.read(answer));
            }

            @Override
            public void onFailure() {
                onChecked(card, Referral.NONE);
            }
        };
    }

    /** If the lowest card is alive, the calls through it take as long again as its handshake. */
    private void onDeadline(boolean hasHeardCard) {
        if (hasHeardCard && !hadMoreTime) deadline.after(RestartTimers.FIRST_PEERS_TIMEOUT);
        else proxies.uncheckedCards().forEach(card -> onChecked(card, Referral.NONE));
        hadMoreTime = true;
    }

    /** It waits for all, or the lowest card could pass on only an accomplice's referral. */
    private void onChecked(Contact card, Referral referral) {
        proxies.onChecked(card, referral);
        if (!isOver()) return;
        deadline.cancel();
        waiting.forEach(timer -> timer.after(0));
        waiting.clear();
    }
}
