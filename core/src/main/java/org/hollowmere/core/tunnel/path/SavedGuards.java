package org.hollowmere.core.tunnel.path;

import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.link.Contact;

/**
 * What a {@link GuardSet} keeps between runs. Its limits count minutes and days, and a desk's router may run for
 * seconds. Times are on the network's clock.
 *
 * @param nextExchangeAt from when a member of a full sample may next be exchanged
 */
public record SavedGuards(List<Member> sample, long nextExchangeAt) {
    public static final SavedGuards NONE = new SavedGuards(List.of(), 0);

    /** In place of a time, for what is not the case. */
    public static final long NOT = 0;

    /** A guard, since when it has not answered, and since when and how often it has refused builds or carried nothing. */
    public record Member(RelayList.Entry relay, long downSince, long failingSince, int failedInARow) {}

    /** A sample of which nothing bad is known. */
    public static SavedGuards of(List<RelayList.Entry> relays) {
        return new SavedGuards(
                relays.stream().map(relay -> new Member(relay, NOT, NOT, 0)).toList(), 0);
    }

    public List<Contact> contacts() {
        return sample.stream().map(member -> member.relay.contact()).toList();
    }

    public SavedGuards keepingOnly(Predicate<Contact> test) {
        return new SavedGuards(
                sample.stream()
                        .filter(member -> test.test(member.relay.contact()))
                        .toList(),
                nextExchangeAt);
    }
}
