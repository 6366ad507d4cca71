package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.jspecify.annotations.Nullable;

/** No message fails for want of a record if its address is published, and its sender can reach the network. */
final class MissingRecordCheck {
    /** One lookup may take 9 s, and a message can no longer be handed over in the last 7 s before it fails. */
    private static final long FOUND_WITHIN_MS = 16_000;

    /** A record is fresh for so long. */
    private static final long PUBLISHED_MS = 24_000;

    /** Why a running router's address may have had no record that its sender could get. */
    private enum Excuse {
        HOSTILE_OWNER,
        OWNER_FROZEN_OR_CUT_OFF,
        /** No floodfill had acknowledged a record of this run, or since its router was frozen or cut off. */
        NOT_YET_PUBLISHED,
        UNRENEWED,
        SENDER_CUT_OFF
    }

    private final Table renewals;
    private final Timeline timeline;
    private final Findings findings;

    MissingRecordCheck(Events network, Timeline timeline, Findings findings) {
        this.renewals = network.of(Kind.RENEWED);
        this.timeline = timeline;
        this.findings = findings;
    }

    /** Threads may share it. */
    void check(Transcript conversation) {
        for (Fate fate : conversation.messages()) {
            if (fate.reason == null || !fate.reason.isLackOfRecord()) continue;
            findings.examine(Promise.ABSENCE, 1);
            if (!conversation.isToDeadAddress()) check(conversation.sender(), conversation.target(), fate);
        }
    }

    private void check(int sender, int target, Fate fate) {
        long toldAt = fate.gaveUpAt();
        long from = toldAt - FOUND_WITHIN_MS;
        Excuse last = null;
        for (int slot : timeline.slotsOf(target)) {
            if (timeline.wasDown(timeline.hostOf(slot), from, toldAt)) continue;
            last = excuse(sender, slot, from, toldAt);
            if (last != null) continue;
            String story =
                    ("At %s, a message from destination %d (router %d) failed for want of a record, though floodfills had"
                                    + " acknowledged the record of destination %d (router %d). %s")
                            .formatted(
                                    at(toldAt),
                                    sender,
                                    timeline.hostOf(sender),
                                    slot,
                                    timeline.hostOf(slot),
                                    fate.story());
            findings.violate(Promise.ABSENCE, toldAt, story);
            return;
        }
        if (last != null) findings.excuse(Promise.ABSENCE, last);
    }

    private @Nullable Excuse excuse(int sender, int target, long from, long toldAt) {
        int host = timeline.hostOf(target);
        if (timeline.isHostile(host, toldAt)) return Excuse.HOSTILE_OWNER;
        if (timeline.isDisturbed(host, from, toldAt)) return Excuse.OWNER_FROZEN_OR_CUT_OFF;
        long backAt = timeline.undisturbedSince(host, from);
        if (renewals.next(target, backAt) > from) return Excuse.NOT_YET_PUBLISHED;
        if (renewals.next(target, Math.max(backAt, from - PUBLISHED_MS)) > from) return Excuse.UNRENEWED;
        return timeline.wasIsolated(timeline.hostOf(sender), from, toldAt) ? Excuse.SENDER_CUT_OFF : null;
    }
}
