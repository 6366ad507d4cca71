package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;

/** The report's {@code calls}: how long devices that sleep take, from waking or starting, to have their mail. */
final class CallFigures {
    /** A call that has no mail is excused if its device is disturbed within this time. */
    private static final long PATIENCE_MS = 60_000;

    private CallFigures() {}

    static void write(ObjectNode report, Checker checker, long duration) {
        Table calls = checker.network().of(Kind.CALL_BEGAN);
        if (calls.size() == 0) return;
        var wakes = new Distribution();
        var starts = new Distribution();
        long failed = 0;
        for (int row = 0; row < calls.size(); row++) {
            int mailbox = calls.who(row);
            long began = calls.time(row);
            long fetched = checker.network().of(Kind.MAIL_FETCHED).next(mailbox, began);
            if (fetched > calls.next(mailbox, began + 1)) fetched = Timeline.NEVER;
            int device = checker.timeline().hostOf(mailbox);
            if (began < 0
                    || began >= duration
                    || checker.timeline().isDisturbed(device, began, Math.min(fetched, began + PATIENCE_MS))) continue;
            if (fetched == Timeline.NEVER) failed++;
            (calls.is(row, Kind.CALL_BEGAN.column("first")) ? starts : wakes).add(Distribution.between(began, fetched));
        }
        ObjectNode out = report.putObject("calls").put("failed", failed);
        wakes.writeSeconds(out.putObject("wake_to_mail_s"));
        starts.writeSeconds(out.putObject("start_to_mail_s"));
    }
}
