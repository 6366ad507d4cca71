package org.hollowmere.newsroom.host;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.store.wire.Encoding;

/** The roster that a host goes by, and the desks that have shown that they are in it. Any thread may use it. */
final class HeldRoster {
    /** A desk has a new address each time that it starts. */
    private static final int MAX_DESKS = 256;

    private final NewsroomId newsroom;
    private final Set<RosterEntry> entries = new HashSet<>();
    private final SequencedMap<Address, JournalistId> desks = new LinkedHashMap<>();
    private volatile Optional<Roster> roster = Optional.empty();

    HeldRoster(NewsroomId newsroom) {
        this.newsroom = newsroom;
    }

    /** Empty until the first has been published, or copied. */
    Optional<Roster> get() {
        return roster;
    }

    synchronized void add(Collection<RosterEntry> more) {
        if (entries.addAll(more)) roster = Roster.of(newsroom, entries);
    }

    boolean isDismissed(JournalistId key) {
        return roster.filter(it -> it.isDismissed(key)).isPresent();
    }

    /** False unless the credential is that of a present journalist. */
    boolean admitDesk(Address caller, byte[] bytes) {
        try {
            Credential credential = Encoding.whole(bytes, Credential::read);
            credential.verify(caller, newsroom);
            if (!isPresent(credential.journalist())) return false;
            synchronized (desks) {
                desks.putLast(caller, credential.journalist());
                if (desks.size() > MAX_DESKS) desks.pollFirstEntry();
            }
            return true;
        } catch (Malformed _) {
            return false;
        }
    }

    boolean isDesk(Address caller) {
        synchronized (desks) {
            JournalistId desk = desks.get(caller);
            return desk != null && isPresent(desk);
        }
    }

    List<Journalist> present() {
        return roster.map(it -> it.terms().journalists()).orElse(List.of());
    }

    boolean isPresent(JournalistId key) {
        return roster.flatMap(it -> it.journalist(key)).isPresent();
    }
}
