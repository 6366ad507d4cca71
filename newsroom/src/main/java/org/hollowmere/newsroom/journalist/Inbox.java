package org.hollowmere.newsroom.journalist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Erasure;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.Repeats.Copies;
import org.hollowmere.newsroom.journalist.SeenItems.Seen;
import org.hollowmere.newsroom.journalist.SeenItems.State;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;

/** A journalist's threads, and which items have been dealt with. Only an index is in memory. */
public final class Inbox {

    /** What it takes to delete a letter that is not shown, such as a former colleague's reply, together with its thread. */
    private record Deferred(ItemId id, ThreadId thread, List<Tombstone> tombstones) {
        static Deferred read(WireReader in) throws Malformed {
            return new Deferred(
                    ItemId.read(in), new ThreadId(in.bytes(Id.SIZE)), Encoding.list(in, 2, Tombstone::read));
        }

        void write(WireWriter out) {
            Encoding.writeList(out.bytes(id.reveal()).bytes(thread.reveal()), tombstones, Tombstone::write);
        }
    }

    private final Vault vault;
    private final AttachmentStore attachments;
    private final Outbox outbox;
    private final ThreadIndex index = new ThreadIndex();

    private final SeenItems seen;

    Inbox(Vault vault, NewsroomId newsroom, AttachmentStore attachments) throws IOException {
        this.vault = vault;
        this.attachments = attachments;
        outbox = new Outbox(vault, newsroom);
        vault.forEach(Vault.Kind.LETTER, record -> index.put(Entry.of(StoredLetter.read(record))));
        seen = new SeenItems(vault);
        vault.forEach(
                Vault.Kind.LABELS, record -> index.label(new ThreadId(record.bytes(Id.SIZE)), Labels.read(record)));
        // Damage to a record's kind or tag hides whose it was, but a letter's words come and go with it.
        for (ItemId id : seen.all().keySet()) {
            if (index.get(id).isEmpty()
                    && vault.get(Vault.Kind.WORDS, id, WireReader::rest).isPresent())
                vault.onMissing(Vault.Kind.LETTER, id);
        }
        seen.overlook(id -> vault.isDamaged(Vault.Kind.LETTER, id));
        eraseUnlinkedFiles(List.of());
    }

    /** Newest first. */
    public synchronized List<ThreadSummary> threads() {
        return index.threads();
    }

    /** Rises whenever a list of the threads would change. */
    public synchronized long changes() {
        return index.changes();
    }

    /** Changes a thread's labels, unless it has been deleted. */
    public synchronized void label(ThreadId thread, UnaryOperator<Labels> change) throws IOException {
        Labels changed = change.apply(index.labelsOf(thread));
        if (changed.equals(index.labelsOf(thread)) || index.entriesOf(thread).isEmpty()) return;
        save(vault, thread, changed);
        index.label(thread, changed);
    }

    synchronized Labels labelsOf(ThreadId thread) {
        return index.labelsOf(thread);
    }

    /** Decrypts {@link Search#wordsOf} each letter in turn, in no order. */
    void forEachLettersWords(BiConsumer<ThreadId, String> visitor) throws IOException {
        vault.forEach(
                Vault.Kind.WORDS,
                record -> visitor.accept(new ThreadId(record.bytes(Id.SIZE)), new String(record.rest(), UTF_8)));
    }

    /** Oldest first, and all in memory at once: not for a thread that a stranger may have written. */
    public synchronized List<StoredLetter> letters(ThreadId thread) throws IOException {
        var letters = new ArrayList<StoredLetter>();
        for (Entry entry : contents(thread).entries()) letters.add(letter(entry.id()));
        return letters;
    }

    public StoredLetter letter(ItemId id) throws IOException {
        return vault.get(Vault.Kind.LETTER, id, StoredLetter::read)
                .orElseThrow(() -> new IOException("a letter is missing"));
    }

    synchronized Contents contents(ThreadId thread) {
        return new Contents(index.entriesOf(thread), this::bytesFetched);
    }

    /**
     * Whether the hosts may have letters of the thread that this desk cannot erase. Its numbers must show a gap, and some
     * letter must have failed to open: otherwise those in the gap have been deleted, or have expired.
     */
    public boolean lacksLettersOf(ThreadId thread) {
        return (seen.hasUnopened() || hasDamagedLetters()) && contents(thread).isIncomplete();
    }

    private long bytesFetched(Entry tip) {
        try {
            FilesLink files = tip.files();
            return files == null ? 0 : attachments.bytesFetched(files);
        } catch (IOException _) {
            return 0;
        }
    }

    /** Call this once a terminal has printed the threads. */
    public synchronized void onListed(List<ThreadSummary> threads) {
        var changed = new HashMap<ThreadId, Labels>();
        for (ThreadSummary thread : threads) {
            Labels labels = index.labelsOf(thread.id());
            if (labels.listedUpTo() < thread.lastArrival())
                changed.put(thread.id(), labels.withListedUpTo(thread.lastArrival()));
        }
        if (changed.isEmpty()) return;
        try {
            vault.transaction(() -> {
                for (Map.Entry<ThreadId, Labels> each : changed.entrySet()) save(vault, each.getKey(), each.getValue());
            });
            changed.forEach(index::label);
        } catch (IOException _) {
            // A full disk must not keep anyone from a list. The threads must be listed again before they are deleted.
        }
    }

    /** Marks each thread's latest letter as unread. */
    synchronized void markUnread(Collection<ThreadId> threads) throws IOException {
        setUnread(
                threads.stream()
                        .flatMap(thread ->
                                contents(thread).entries().reversed().stream().limit(1))
                        .toList(),
                true);
    }

    /** Marks each thread's letters as read, up to the {@link ThreadSummary#lastArrival} that was shown. */
    synchronized void markRead(Map<ThreadId, Long> shown) throws IOException {
        markRead(index.entries()
                .filter(entry -> entry.arrival() <= shown.getOrDefault(entry.thread(), -1L))
                .toList());
    }

    synchronized void markRead(List<Entry> entries) throws IOException {
        setUnread(entries, false);
    }

    private void setUnread(List<Entry> entries, boolean unread) throws IOException {
        mark(entries.stream().map(Entry::id).toList(), Mark.UNREAD, unread);
    }

    /** Sets or clears a mark on those of the letters that are on the desk. */
    synchronized void mark(List<ItemId> letters, Mark mark, boolean present) throws IOException {
        mark(letters, mark, present, () -> {});
    }

    private void mark(List<ItemId> letters, Mark mark, boolean present, Database.Changes alongside) throws IOException {
        List<ItemId> changed = letters.stream()
                .filter(id -> index.get(id)
                        .filter(entry -> entry.has(mark) != present)
                        .isPresent())
                .toList();
        if (changed.isEmpty()) return;
        var entries = new ArrayList<Entry>();
        vault.transaction(() -> {
            for (ItemId id : changed) {
                StoredLetter letter = letter(id).with(mark, present);
                vault.put(Vault.Kind.LETTER, id, letter::write);
                entries.add(Entry.of(letter));
            }
            alongside.make();
        });
        entries.forEach(index::put);
    }

    /** Takes note that the hosts hold an item's tombstone. It erases nothing, so a colleague's mistake loses nothing. */
    synchronized void onDeletedElsewhere(ItemId item) throws IOException {
        if (index.get(item).filter(entry -> !entry.reply()).isPresent())
            mark(List.of(item), Mark.DELETED_ELSEWHERE, true);
    }

    /** Takes note of a reply that this desk will never show, so that its next one is numbered past it. */
    synchronized void onReplyMissed(ThreadId thread, int number) throws IOException {
        if (!index.entriesOf(thread).isEmpty() && number >= nextReplyNumber(thread))
            vault.put(Vault.Kind.MISSED_REPLIES, thread, out -> out.u32(Letter.after(number)));
    }

    synchronized int nextReplyNumber(ThreadId thread) throws IOException {
        int pastMissed =
                vault.get(Vault.Kind.MISSED_REPLIES, thread, Encoding::number).orElse(0);
        return Math.max(contents(thread).countOf(true), pastMissed);
    }

    /** Whether each of the threads' letters has been read, or counted in a terminal's list. */
    synchronized boolean hasShown(Set<ThreadId> threads) {
        return index.entries()
                .filter(entry -> threads.contains(entry.thread()) && entry.has(Mark.UNREAD))
                .allMatch(entry ->
                        entry.arrival() <= index.labelsOf(entry.thread()).listedUpTo());
    }

    synchronized boolean isStarred(ThreadId thread) {
        return index.labelsOf(thread).starred();
    }

    /** Erases the threads and their files here, and keeps only the tombstones that the hosts must be given. */
    synchronized void delete(Set<ThreadId> threads) throws IOException {
        List<Entry> entries = index.entries()
                .filter(entry -> threads.contains(entry.thread()))
                .toList();
        var deferred = new ArrayList<>(vault.all(Vault.Kind.DEFERRED, Deferred::read));
        deferred.removeIf(reply -> !threads.contains(reply.thread));
        List<Erasure> erasures = erasuresOf(entries);
        vault.transaction(() -> {
            for (Erasure erasure : erasures) outbox.add(erasure);
            for (Deferred reply : deferred) {
                for (Tombstone tombstone : reply.tombstones) outbox.add(tombstone);
                vault.delete(Vault.Kind.DEFERRED, reply.id);
            }
            for (Entry entry : entries) {
                queueTombstonesOf(letter(entry.id()));
                vault.delete(Vault.Kind.LETTER, entry.id());
                vault.delete(Vault.Kind.WORDS, entry.id());
                outbox.onSent(entry.id());
                vault.delete(Vault.Kind.LABELS, entry.thread());
                vault.delete(Vault.Kind.MISSED_REPLIES, entry.thread());
            }
            if (hasDamagedLetters()) eraseDamagedLetters(threads);
        });
        index.remove(threads);
        eraseUnlinkedFiles(
                entries.stream().map(Entry::files).filter(Objects::nonNull).toList());
    }

    /** Like {@link #delete}, but only for the hosts: the letters stay on the desk. */
    synchronized void eraseOnHosts(List<ItemId> letters) throws IOException {
        mark(letters, Mark.ERASURE_QUEUED, true, () -> {
            for (ItemId id : letters) queueTombstonesOf(letter(id));
        });
    }

    private void queueTombstonesOf(StoredLetter stored) throws IOException {
        outbox.add(stored.tombstone());
        FilesLink files = stored.letter().files();
        if (files != null) outbox.add(files.tombstone());
    }

    /** Numbers cannot show that a thread is whole, since a source who does not see their earlier tips begins them again. */
    private List<Erasure> erasuresOf(List<Entry> deleted) throws IOException {
        if (deleted.isEmpty()) return List.of();
        return Erasure.of(
                letter(deleted.getFirst().id()).letter().thread(),
                deleted.stream().map(Entry::thread).distinct().toList(),
                Stream.concat(
                                seen.unopened().stream(),
                                seen.all().keySet().stream().filter(this::mayBeUnopened))
                        .toList());
    }

    /** While a letter is damaged, any file may be its own, so only those among {@code candidates} are erased. */
    synchronized void eraseUnlinkedFiles(List<FilesLink> candidates) throws IOException {
        if (hasDamagedLetters()) attachments.delete(candidates, files());
        else attachments.deleteAllBut(files());
    }

    boolean hasDamagedLetters() {
        return vault.hasDamaged(Vault.Kind.LETTER);
    }

    /**
     * Erases those threads that still have the {@link ThreadSummary#lastArrival} that the journalist was shown, and returns
     * those that it erased. A letter may come, or another window give a star, at any moment.
     */
    synchronized Set<ThreadId> deleteAsShown(Map<ThreadId, Long> shown, boolean evenIfStarred) throws IOException {
        Set<ThreadId> unchanged = threads().stream()
                .filter(thread -> thread.lastArrival() == shown.getOrDefault(thread.id(), -1L))
                .filter(thread -> evenIfStarred || !isStarred(thread.id()))
                .map(ThreadSummary::id)
                .collect(Collectors.toSet());
        delete(unchanged);
        return unchanged;
    }

    /** The threads of which the {@code other} has a reply that this one lacks, or more of its files. */
    public List<ThreadId> lackingRepliesOf(Inbox other) {
        return threadsLacking(other, Entry::reply);
    }

    /** The same for tips. Deleted ones count too, since a thief may have deleted them. */
    public List<ThreadId> lackingTipsOf(Inbox other) {
        return threadsLacking(other, entry -> !entry.reply());
    }

    /** Whether the hosts have shown this desk one of the {@code other}'s tips, and it did not open. */
    public boolean failedToOpenTipOf(Inbox other) {
        return !threadsLacking(other, entry -> !entry.reply() && seen.isIn(State.UNOPENED, entry.id()))
                .isEmpty();
    }

    private List<ThreadId> threadsLacking(Inbox other, Predicate<Entry> counts) {
        List<Entry> theirs = other.entries();
        synchronized (this) {
            return theirs.stream()
                    .filter(entry -> index.get(entry.id()).isEmpty()
                            || (entry.files() != null && bytesFetched(entry) < other.bytesFetched(entry)))
                    .filter(counts)
                    .map(Entry::thread)
                    .distinct()
                    .toList();
        }
    }

    Outbox outbox() {
        return outbox;
    }

    SeenItems seen() {
        return seen;
    }

    /** Whether it may as well have failed to open as have been deleted since. */
    synchronized boolean mayBeUnopened(ItemId item) {
        return seen.isIn(State.NOT_RECORDED, item) && index.get(item).isEmpty();
    }

    void add(Item item, StoredLetter arrived) throws IOException {
        add(item, arrived, () -> {});
    }

    /** One of ours is also put in the outbox. Its draft goes in the same step, or after a crash it would be sent again. */
    synchronized void addOwn(Outbox.Reply reply, StoredLetter letter) throws IOException {
        ThreadId thread = letter.letter().thread().id();
        Labels labels = index.labelsOf(thread);
        boolean wasDraft =
                labels.hasDraft() && labels.draft().equals(letter.letter().text());
        Labels withoutDraft = labels.withDraft("", false);
        add(reply.item(), letter, () -> {
            outbox.add(reply);
            FilesLink files = letter.letter().files();
            if (files != null) outbox.onDeleted(files.tombstone());
            if (wasDraft) save(vault, thread, withoutDraft);
        });
        if (wasDraft) index.label(thread, withoutDraft);
    }

    private synchronized void add(Item item, StoredLetter arrived, Database.Changes alongside) throws IOException {
        ItemId id = item.id();
        if (index.get(id).isPresent()) return;
        StoredLetter letter = arrived.withArrival(index.nextArrival());
        seen.put(Map.of(id, Seen.of(item.header(), State.OPENED)), () -> {
            vault.put(Vault.Kind.LETTER, id, letter::write);
            saveWords(vault, id, letter.letter());
            alongside.make();
        });

        index.put(Entry.of(letter));
    }

    /** Passes over a reply whose author is not in this roster, until there is a newer one. */
    synchronized void defer(Item reply, SealedLetter.Opened opened, int roster) throws IOException {

        FilesLink files = opened.letter().files();
        List<Tombstone> tombstones =
                files == null ? List.of(opened.tombstone()) : List.of(opened.tombstone(), files.tombstone());
        var deferred = new Deferred(reply.id(), opened.letter().thread().id(), tombstones);
        seen.put(
                Map.of(reply.id(), new Seen(reply.header().expires(), roster, State.OPENED)),
                () -> vault.put(Vault.Kind.DEFERRED, reply.id(), deferred::write));
    }

    synchronized List<Entry> entries() {
        return index.entries().toList();
    }

    synchronized List<FilesLink> files() {
        return index.entries().map(Entry::files).filter(Objects::nonNull).toList();
    }

    /** The letters whose files are not all here, nor are a repeat's. Expired files count until they are known to be gone. */
    List<Entry> lackingFiles(int today) {
        return copiesLackingFiles(today).stream().flatMap(List::stream).toList();
    }

    /** The same, with a tip and its repeats together. */
    synchronized List<List<Entry>> copiesLackingFiles(int today) {
        return index
                .entries()
                .collect(Collectors.groupingBy(Entry::thread, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(thread -> Repeats.in(thread).stream())
                .filter(letter -> letter.last().files() != null)
                .map(Copies::entries)
                .filter(copies -> copies.stream().noneMatch(entry -> attachments.has(requireNonNull(entry.files()))))
                .map(copies -> copies.stream()
                        .filter(entry -> !entry.has(Mark.FILES_LOST)
                                || requireNonNull(entry.files()).key().expires() > today)
                        .toList())
                .filter(copies -> !copies.isEmpty())
                .toList();
    }

    /**
     * Most of a damaged letter can still be decrypted, and its words say whose it is. It stays damaged, so the hosts' copy,
     * whose tombstone could not be read, is still fetched.
     */
    private void eraseDamagedLetters(Set<ThreadId> threads) throws IOException {
        vault.forEachTagged(Vault.Kind.WORDS, (tag, words) -> {
            if (!threads.contains(new ThreadId(words.bytes(Id.SIZE)))) return;
            vault.deleteTagged(Vault.Kind.WORDS, tag);
            vault.blank(Vault.Kind.LETTER, tag);
        });
    }

    /** A record of their own, because parsing a letter checks its keys, which would be most of a search's time. */
    static void saveWords(Vault vault, ItemId id, Letter letter) throws IOException {
        vault.put(
                Vault.Kind.WORDS,
                id,
                out -> out.bytes(letter.thread().id().reveal())
                        .bytes(Search.wordsOf(letter).getBytes(UTF_8)));
    }

    static void save(Vault vault, ThreadId thread, Labels changed) throws IOException {
        vault.put(Vault.Kind.LABELS, thread, out -> changed.write(out.bytes(thread.reveal())));
    }
}
