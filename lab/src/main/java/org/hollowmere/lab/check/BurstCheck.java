package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.lab.scenario.Conversation;

/**
 * Promise 5, for the bursts of a scenario that has no other events: a router may refuse what it cannot carry, but all that it
 * accepts for a live address arrives. Refusing everything does not pass.
 */
final class BurstCheck {
    private static final class Tally {
        long at;
        int offered;
        int accepted;
        int delivered;
    }

    private final boolean applies;
    private final Map<Integer, Tally> tallies = new TreeMap<>();

    BurstCheck(JsonNode scenario) {
        applies = scenario.path("churn_per_hour").asDouble() == 0
                && scenario.path("events")
                        .valueStream()
                        .allMatch(event -> event.path("kind").asText().equals("burst"));
    }

    /** Threads may share it. */
    void count(Transcript conversation) {
        int burst = Conversation.burstOf(conversation.number());
        if (!applies || burst == Conversation.NO_BURST || conversation.isToDeadAddress()) return;
        synchronized (tallies) {
            Tally tally = tallies.computeIfAbsent(burst, _ -> new Tally());
            for (Fate fate : conversation.messages()) {
                tally.at = fate.scheduledAt;
                tally.offered++;
                if (fate.wasAccepted()) tally.accepted++;
                if (fate.deliveredAt != Timeline.NEVER) tally.delivered++;
            }
        }
    }

    void judge(Findings findings) {
        for (Tally tally : tallies.values()) {
            if (tally.delivered == tally.accepted && tally.accepted > 0) continue;
            String story = "Of %d messages to live addresses in the burst at %s, %d were accepted and %d arrived, with no fault."
                    .formatted(tally.offered, at(tally.at), tally.accepted, tally.delivered);
            findings.violate(Promise.ADMISSION, tally.at, story);
        }
    }
}
