package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * Promise 5, for the bursts of a scenario that has no other events: a router may refuse what it cannot carry, but all that it
 * accepts for a live address arrives. Refusing everything does not pass.
 */
final class BurstCheck {
    private static final class Tally {
        final long at;
        final int size;
        int offered;
        int accepted;
        int delivered;

        Tally(JsonNode burst) {
            at = Math.round(1000 * burst.path("at_s").asDouble());
            size = burst.path("size").asInt();
        }

        synchronized void addIfOurs(Fate fate) {
            if (fate.scheduledAt != at || fate.size != size) return;
            offered++;
            if (fate.wasAccepted()) accepted++;
            if (fate.deliveredAt != Timeline.NEVER) delivered++;
        }
    }

    private final List<Tally> tallies;

    BurstCheck(JsonNode scenario) {
        List<JsonNode> events = scenario.path("events").valueStream().toList();
        boolean hasNoFault = scenario.path("churn_per_hour").asDouble() == 0
                && events.stream().allMatch(event -> event.path("kind").asText().equals("burst"));
        tallies = hasNoFault ? events.stream().map(Tally::new).toList() : List.of();
    }

    /** Threads may share it. */
    void count(Transcript conversation) {
        if (conversation.isToDeadAddress()) return;
        for (Tally tally : tallies) conversation.messages().forEach(tally::addIfOurs);
    }

    void judge(Findings findings) {
        for (Tally tally : tallies) {
            if (tally.offered == 0 || (tally.delivered == tally.accepted && tally.accepted > 0)) continue;
            String story =
                    "Of %d messages to live addresses in the burst at %s, %d were accepted and %d arrived, with no fault."
                            .formatted(tally.offered, at(tally.at), tally.accepted, tally.delivered);
            findings.violate(Promise.ADMISSION, tally.at, story);
        }
    }
}
