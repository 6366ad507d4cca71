package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.Encoding;

/**
 * The last weeks in which a desk has tried to check, whatever came of it. A wait for hosts is measured in these, so that the time
 * for which the desk was closed does not count.
 *
 * @param days the first such day of each week, the newest first
 */
record CheckedWeeks(List<Integer> days) {
    private static final int KEPT = Retention.MAX_OVERDUE_DAYS / Days.PER_WEEK;

    /** With a check of that day. Weeks that are ahead of it were counted under a wrong date. */
    static CheckedWeeks add(Vault vault, int day) throws IOException {
        List<Integer> stored = vault.get(
                        Vault.Kind.CHECKED_WEEKS, null, in -> Encoding.list(in, KEPT, Encoding::number))
                .orElse(List.of());
        var days = new ArrayList<>(stored);
        days.removeIf(each -> each > day);
        if (days.isEmpty() || Days.week(days.getFirst()) != Days.week(day)) days.addFirst(day);
        if (days.size() > KEPT) days.removeLast();
        if (!days.equals(stored)) save(vault, days);
        return new CheckedWeeks(days);
    }

    /** The latest day that is {@code wait} days before {@code today}, and since which the desk has tried in as many weeks. */
    int triedSince(int today, int wait) {
        int weeks = wait / Days.PER_WEEK;
        return weeks > days.size() ? 0 : Math.min(today - wait, days.get(weeks - 1));
    }

    private static void save(Vault vault, List<Integer> days) {
        try {
            vault.put(Vault.Kind.CHECKED_WEEKS, null, out -> Encoding.writeList(out, days, (day, _) -> out.u32(day)));
        } catch (IOException _) {
            // A full desk must still check. A week that is not counted only keeps a key for longer.
        }
    }
}
