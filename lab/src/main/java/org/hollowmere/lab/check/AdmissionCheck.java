package org.hollowmere.lab.check;

import static org.hollowmere.lab.check.Findings.at;

import org.hollowmere.lab.history.Events;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Recorder;
import org.hollowmere.lab.history.Table;

/** Promise 5: under overload, routers refuse tunnel builds explicitly rather than accept and drop. */
final class AdmissionCheck {
    private enum Excuse {
        HOSTILE,
        FROZEN
    }

    private AdmissionCheck() {}

    static void check(Events network, Timeline timeline, Findings findings) {
        Table work = network.of(Kind.WORK);
        findings.examine(Promise.ADMISSION, work.sum("build_requests") + work.sum("forwarded"));

        Table drops = network.of(Kind.DROPPED_IN_RESERVATION);
        for (int row = 0; row < drops.size(); row++) {
            if (timeline.isHostile(drops.who(row), drops.time(row))) {
                findings.excuse(Promise.ADMISSION, Excuse.HOSTILE);
                continue;
            }
            String story = "At %s, router %d discarded a cell within a reservation, though its next link worked."
                    .formatted(at(drops.time(row)), drops.who(row));
            findings.violate(Promise.ADMISSION, drops.time(row), story);
        }

        Table unanswered = network.of(Kind.UNANSWERED);
        for (int row = 0; row < unanswered.size(); row++) {
            int router = unanswered.who(row);
            long asked = unanswered.time(row);
            long due = asked + Recorder.ANSWER_WITHIN_MS;
            boolean hostile = timeline.isHostile(router, due);
            if (hostile || timeline.wasPaused(router, asked, due)) {
                findings.excuse(Promise.ADMISSION, hostile ? Excuse.HOSTILE : Excuse.FROZEN);
                continue;
            }
            String story = "At %s, a neighbour within its quota asked router %d for a tunnel, and got no answer."
                    .formatted(at(asked), router);
            findings.violate(Promise.ADMISSION, asked, story);
        }
    }
}
