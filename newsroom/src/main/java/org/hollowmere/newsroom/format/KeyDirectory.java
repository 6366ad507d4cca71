package org.hollowmere.newsroom.format;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;

/** A roster with its journalists' prekeys: all that is public about a newsroom. It can be taken from anyone. */
public record KeyDirectory(Roster roster, List<WeeklyPrekey> prekeys) {
    /** A day's difference between clocks can add a week at either end. */
    public static final int MAX_WEEKS = WeeklyPrekey.WEEKS_AHEAD + 2;

    public static final int MAX_PREKEYS = Roster.MAX_JOURNALISTS * MAX_WEEKS;

    private record Place(JournalistId journalist, int week) {}

    /** With the winning prekey of each week, for each of the roster's journalists. */
    public static KeyDirectory of(Roster roster, Collection<WeeklyPrekey> prekeys) {
        var best = new LinkedHashMap<Place, WeeklyPrekey>();
        for (WeeklyPrekey prekey : prekeys) {
            if (!roster.terms().names(prekey.journalist())) continue;
            best.merge(new Place(prekey.journalist(), prekey.week()), prekey, BinaryOperator.maxBy(WeeklyPrekey.RANK));
        }
        return new KeyDirectory(roster, List.copyOf(best.values()));
    }

    public static KeyDirectory read(WireReader in, NewsroomId newsroom) throws Malformed {
        Roster roster = Roster.read(in, newsroom);
        return new KeyDirectory(roster, Encoding.list(in, MAX_PREKEYS, _ -> WeeklyPrekey.read(in, newsroom)));
    }

    public void write(WireWriter out) {
        roster.write(out);
        Encoding.writeList(out, prekeys, WeeklyPrekey::write);
    }

    public KeyDirectory merge(KeyDirectory other) {
        return of(
                roster.merge(other.roster),
                Stream.concat(prekeys.stream(), other.prekeys.stream()).toList());
    }

    public KeyDirectory weeks(int first, int count) {
        return new KeyDirectory(
                roster,
                prekeys.stream()
                        .filter(prekey -> prekey.week() >= first && prekey.week() - first < count)
                        .toList());
    }

    public Optional<WeeklyPrekey> prekey(JournalistId journalist, int week) {
        return prekeys.stream()
                .filter(prekey -> prekey.journalist().equals(journalist) && prekey.week() == week)
                .max(WeeklyPrekey.RANK);
    }

    /** The journalists that a letter of this day can be sealed to, in the roster's order. */
    public Map<Journalist, EncryptionKey> recipients(int day) {
        var recipients = new LinkedHashMap<Journalist, EncryptionKey>();
        for (Journalist journalist : roster.terms().journalists()) {
            prekey(journalist.id(), Days.week(day)).ifPresent(prekey -> recipients.put(journalist, prekey.key()));
        }
        return recipients;
    }
}
