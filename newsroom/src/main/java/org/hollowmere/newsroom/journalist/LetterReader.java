package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.rpc.LogFetcher;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.wire.Encoding;

/** Takes letters from the hosts into an {@link Inbox}, for one check, and remembers how far each host's log was read. */
final class LetterReader implements LogFetcher.Reader {
    /** Under a newer roster the logs are read again, since it may vouch for replies that were passed over. */
    private record SavedCursor(int roster, Cursor cursor) {
        static SavedCursor read(WireReader in) throws Malformed {
            return new SavedCursor(Encoding.number(in), Cursor.read(in));
        }

        void write(WireWriter out) {
            cursor.write(out.u32(roster));
        }
    }

    private final JournalistStore desk;
    private final List<Keyring> keyrings;
    private final Inbox inbox;
    private final Address self;
    private final Roster roster;
    private final Today today;
    private final MissingReplies missingReplies;
    private final ColleaguesErasures erasures;

    LetterReader(JournalistStore desk, List<Keyring> keyrings, Address self, Roster roster, Today today) {
        this.desk = desk;
        this.keyrings = keyrings;
        this.self = self;
        this.roster = roster;
        this.today = today;
        inbox = desk.inbox();
        missingReplies = new MissingReplies(inbox);
        erasures = new ColleaguesErasures(desk);
    }

    /** How far the desk has dealt with a host's log, under whichever roster. */
    static Cursor readUpTo(Vault vault, Address host) throws IOException {
        return vault.get(Vault.Kind.CURSOR, host, SavedCursor::read)
                .map(SavedCursor::cursor)
                .orElse(Cursor.START);
    }

    /** The next check reads that host's log from its beginning. */
    static void rewind(Vault vault, Address host) throws IOException {
        vault.delete(Vault.Kind.CURSOR, host);
    }

    @Override
    public Request list(Address host, Cursor after) {
        return new Request.ListLetters(after, Credential.sign(desk.profile().key(), self, host));
    }

    /** What may not have opened is worth another try only with another desk's keys. */
    @Override
    public boolean wants(ItemId item) {
        return !inbox.hasSeen(item) || (keyrings.size() > 1 && inbox.mayBeUnopened(item));
    }

    @Override
    public boolean accept(Item item) {
        if (today.isInFuture(item.header().day())) return false;
        // Once an item has expired we forget having seen it, so from then on it must not be taken.
        if (today.hasExpired(item.header().expires())) return true;
        // Both clocks have been past its expiry, and one has gone back.
        int expires = item.header().expires();
        if (expires <= today.latest() && inbox.mayHaveForgotten(expires)) return false;
        try {
            receive(item);
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A reply that its reader has deleted needs no second receipt, and can get none. */
    @Override
    public void onDeleted(ItemId item) {
        try {
            if (inbox.hasSeen(item) && inbox.outbox().isUnconfirmed(item))
                inbox.outbox().onSent(item);
            inbox.onDeletedElsewhere(item);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onTombstones(List<Tombstone> tombstones) {
        List<Tombstone> neverFetched = tombstones.stream()
                .filter(tombstone -> !inbox.hasSeen(tombstone.item(roster.newsroom())))
                .filter(tombstone -> isOfRecentLetter(tombstone.header()))
                .toList();
        try {
            // So that no thread is deleted meanwhile.
            synchronized (inbox) {
                missingReplies.markThreadsOf(neverFetched);
                missingReplies.markRemovedAuthors();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Cursor cursorAt(Address host) {
        if (inbox.hasDamagedLetters()) return Cursor.START;
        try {
            return desk.vault()
                    .get(Vault.Kind.CURSOR, host, SavedCursor::read)
                    .filter(saved -> saved.roster == roster.terms().number())
                    .map(SavedCursor::cursor)
                    .orElse(Cursor.START);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onReadUpTo(Address host, Cursor cursor) {
        if (cursor.equals(cursorAt(host))) return;
        try {
            desk.vault()
                    .put(Vault.Kind.CURSOR, host, new SavedCursor(roster.terms().number(), cursor)::write);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void afterFetch(boolean fetchedAll) throws IOException {
        erasures.afterFetch(fetchedAll);
    }

    private boolean isOfRecentLetter(Item.Header header) {
        return header.kind() == Item.Kind.LETTER
                && !inbox.mayHaveForgotten(header.expires())
                && header.day() >= roster.oldestStoredDay(today.network())
                && !today.isInFuture(header.day());
    }

    private void receive(Item item) throws IOException {
        // If the desk's own keys open it, it was deleted, and must stay so.
        if (inbox.mayBeUnopened(item.id()) && desk.keyring().open(item).isEmpty()) inbox.forget(List.of(item.id()));
        SealedLetter.Opened opened = keyrings.stream()
                .flatMap(keyring -> keyring.open(item).stream())
                .findFirst()
                .orElse(null);
        if (opened == null) {
            desk.warnings().raise(StoredWarnings.Topic.UNOPENED);
            inbox.addUnopened(item);
            return;
        }
        Letter letter = opened.letter();
        Optional<String> name = letter.isReply() ? roster.authorOf(letter).map(Journalist::name) : Optional.of("");
        JournalistId author = letter.journalist();
        if (name.isEmpty()
                && opened.erasure().isEmpty()
                && author != null
                && roster.terms().changes().has(Changes.Kind.JOURNALIST_REMOVED, author))
            missingReplies.onRemovedAuthor(letter);
        // Anyone can write a reply that no roster vouches for. Fetched at every check, they would crowd out tips.
        if (name.isEmpty()) inbox.defer(item, opened, roster.terms().number());
        else if (opened.erasure().isPresent())
            erasures.add(item, opened.erasure().get());
        else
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
