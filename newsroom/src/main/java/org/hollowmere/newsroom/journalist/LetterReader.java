package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.SeenItems.Seen;
import org.hollowmere.newsroom.journalist.SeenItems.State;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.DirectoryView;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.MailFetch;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;

/** Takes letters from the hosts into an {@link Inbox}, for one check, and remembers how far their logs were read. */
final class LetterReader implements MailFetch.Reader {
    /** Under another roster or a newer reader the logs are read again, since either may take what was passed over. */
    private record SavedCursor(int roster, Cursor cursor, int reader) {
        static SavedCursor read(WireReader in) throws Malformed {
            return new SavedCursor(Encoding.number(in), Cursor.read(in), SeenItems.readerVersion(in));
        }

        void write(WireWriter out) {
            cursor.write(out.u32(roster));
            out.u8(reader);
        }
    }

    private final JournalistStore desk;
    private final Optional<Keyring> borrowed;
    private final Inbox inbox;
    private final SeenItems seen;
    private final Roster roster;

    /** One host alone could hide a dismissal, so replies and erasures wait for a second. */
    private final boolean knowsAuthors;

    private final Today today;
    private final MissingReplies missingReplies;
    private final ColleaguesErasures erasures;
    private final Map<ItemId, Tombstone> tombstones = new LinkedHashMap<>();

    /** Whether a letter has been left for another time, because of its date or its author. */
    private boolean hasPostponed;

    /** @param borrowed another desk's keys, with which whatever did not open is tried again */
    LetterReader(JournalistStore desk, Optional<Keyring> borrowed, DirectoryView view, Today today) {
        this.desk = desk;
        this.borrowed = borrowed;
        this.today = today;
        roster = view.directory().roster();
        knowsAuthors = view.hasTwoHosts();
        inbox = desk.inbox();
        seen = inbox.seen();
        missingReplies = new MissingReplies(inbox);
        erasures = new ColleaguesErasures(desk);
    }

    /** The last page's {@link Page#complete} are the hosts of which the desk now has everything. */
    Page fetch(HostGroup hosts) throws Problem, IOException {
        seen.forgetDeferred(roster.revision());
        Cursor from = desk.vault()
                .get(Vault.Kind.LOG_CURSOR, null, SavedCursor::read)
                .filter(saved -> saved.roster == roster.revision() && borrowed.isEmpty() && !inbox.hasDamagedLetters())
                .filter(saved -> saved.reader == SeenItems.READER_VERSION)
                .map(SavedCursor::cursor)
                .orElse(Cursor.START);
        byte[] credential = Encoding.bytesOf(
                Credential.sign(desk.profile().key(), hosts.network().address(), hosts.newsroom())::write);
        Page last = MailFetch.run(hosts, Records.letters(), credential, from, this);
        if (hasPostponed) last = new Page(last.found(), from, last.answered(), new Quorum(Map.of(), Map.of()), true);
        takeTombstones();
        erasures.afterFetch(last.complete().assurance() == Assurance.ALL);
        if (!last.next().equals(from))
            desk.vault()
                    .put(
                            Vault.Kind.LOG_CURSOR,
                            null,
                            new SavedCursor(roster.revision(), last.next(), SeenItems.READER_VERSION)::write);
        return last;
    }

    @Override
    public boolean wants(ItemId item, boolean isTombstone) {
        return isTombstone ? !seen.isIn(State.DELETED, item) : !seen.has(item) || isWorthAnotherTry(item);
    }

    @Override
    public void accept(Item item) throws IOException {
        Item.Header header = item.header();
        if (tombstones.containsKey(item.id()) || !wants(item.id(), false)) return;
        boolean mayBeReplayed =
                !seen.has(item.id()) && header.expires() <= today.latest() && seen.mayHaveForgotten(header.expires());
        if (mayBeReplayed && today.hasExpired(header.expires())) {
            // It is not shown, since this desk may have deleted it. It is released only if it is in the inbox.
            seen.put(Map.of(item.id(), Seen.of(header, State.NOT_RECORDED)));
        } else if (mayBeReplayed || today.isInFuture(header.day())) {
            // In the first case both clocks have been past its expiry, and one has gone back.
            hasPostponed = true;
        } else {
            receive(item);
        }
    }

    @Override
    public void accept(Tombstone tombstone) {
        tombstones.put(tombstone.item(roster.newsroom()), tombstone);
    }

    private boolean isWorthAnotherTry(ItemId item) {
        return seen.isUnopenedByEarlierReader(item)
                || (borrowed.isPresent() && (seen.isIn(State.UNOPENED, item) || inbox.mayBeUnopened(item)));
    }

    /** After the letters, since a tombstone may be of a reply in a thread that has only just come. */
    private void takeTombstones() throws IOException {
        tombstones
                .values()
                .removeIf(tombstone -> today.isInFuture(tombstone.header().day()));
        // So that no thread is deleted meanwhile.
        synchronized (inbox) {
            missingReplies.markThreadsOf(tombstones.entrySet().stream()
                    .filter(each -> !seen.has(each.getKey())
                            && isOfRecentLetter(each.getValue().header()))
                    .map(Map.Entry::getValue)
                    .toList());
            missingReplies.markRemovedAuthors();
        }
        var deleted = new HashMap<ItemId, Seen>();
        for (Map.Entry<ItemId, Tombstone> each : tombstones.entrySet()) {
            // A reply that its reader has deleted needs no second receipt, and can get none.
            if (seen.has(each.getKey()) && inbox.outbox().isUnconfirmed(each.getKey()))
                inbox.outbox().onSent(each.getKey());
            inbox.onDeletedElsewhere(each.getKey());
            deleted.put(each.getKey(), Seen.of(each.getValue().header(), State.DELETED));
        }
        seen.put(deleted);
    }

    private boolean isOfRecentLetter(Item.Header header) {
        return header.kind() == Item.Kind.LETTER
                && !seen.mayHaveForgotten(header.expires())
                && header.day() >= roster.oldestStoredDay(today.network());
    }

    private void receive(Item item) throws IOException {
        Optional<SealedLetter.Opened> own = desk.keyring().open(item);
        // If the desk's own keys open it, it was deleted, and must stay so.
        if (own.isPresent() && inbox.mayBeUnopened(item.id())) return;
        SealedLetter.Opened opened =
                own.or(() -> borrowed.flatMap(keys -> keys.open(item))).orElse(null);
        if (opened == null) {
            if (!seen.isUnopenedByEarlierReader(item.id())) desk.warnings().raise(StoredWarnings.Topic.UNOPENED);
            seen.put(Map.of(item.id(), Seen.of(item.header(), State.UNOPENED)));
            return;
        }
        Letter letter = opened.letter();
        JournalistId author = letter.journalist();
        Optional<String> name =
                author == null ? Optional.of("") : roster.authorOf(letter).map(Journalist::name);
        if (author != null && !knowsAuthors) {
            hasPostponed = true;
        } else if (name.isEmpty()) {
            if (author != null && roster.isDismissed(author) && opened.erasure().isEmpty())
                missingReplies.onRemovedAuthor(letter);
            // Anyone can write a reply that no roster vouches for. Fetched at every check, they would crowd out tips.
            inbox.defer(item, opened, roster.revision());
        } else if (opened.erasure().isPresent()) {
            erasures.add(item, opened.erasure().get());
        } else {
            inbox.add(
                    item,
                    new StoredLetter(
                            item.id(),
                            name.get(),
                            Set.of(StoredLetter.Mark.UNREAD),
                            opened.tombstone(),
                            letter,
                            opened.seen()));
        }
    }
}
