package org.hollowmere.daemon.traffic;

import java.time.LocalDate;
import java.util.Optional;
import org.hollowmere.core.router.RouterConfig;
import org.jspecify.annotations.Nullable;

/** What a router has sent and received, beside its cap. */
public record Traffic(Totals totals, @Nullable MonthlyCap cap) {
    public static final Traffic NONE = new Traffic(Totals.none(0), null);

    public LocalDate monthBegan() {
        return MonthlyCap.monthOf(totals.at(), firstDay());
    }

    /** The sending rate that the cap allows now. */
    public int allowedKbit() {
        return cap == null ? RouterConfig.NO_LIMIT : cap.uplinkKbit(totals.at(), totals.month());
    }

    public Optional<String> warning() {
        if (cap == null || allowedKbit() > 0) return Optional.empty();
        String until = totals.month() < cap.bytes()
                ? "the month has caught up with that"
                : monthBegan().plusMonths(1).toString();
        return Optional.of(
                "The relay has used %s of its monthly cap of %s, and refuses all tunnels until %s. Staying in the network still takes some traffic."
                        .formatted(DataSize.text(totals.month()), DataSize.text(cap.bytes()), until));
    }

    Traffic plus(long sent, long received) {
        return new Traffic(totals.plus(sent, received), cap);
    }

    Traffic movedTo(long time) {
        return new Traffic(totals.movedTo(time, firstDay()), cap);
    }

    private int firstDay() {
        return cap == null ? 1 : cap.firstDay();
    }
}
