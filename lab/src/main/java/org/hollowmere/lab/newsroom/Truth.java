package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Request;
import org.jspecify.annotations.Nullable;

/** What has really happened: learned from the requests that people's programs send, and from the hosts' disks. */
final class Truth {
    /** Clocks that are wrong by less than this count as right. */
    static final Duration CLOCK_TOLERANCE = Duration.ofHours(1);

    /** The journalists whose prekeys, and those whose removal, every honest host has had. */
    record Readers(List<String> ready, List<String> removed) {}

    @FunctionalInterface
    interface Loss {
        void cause() throws IOException;
    }

    private final World world;
    private final Map<String, Mail> byText = new LinkedHashMap<>();
    private final Map<String, Long> readySince = new TreeMap<>();
    private final Map<String, Long> removedSince = new TreeMap<>();
    private final Map<SimHost, Long> inEveryViewSince = new HashMap<>();
    private final Set<ItemId> deletionsSent = new HashSet<>();
    private int diskLosses;

    Truth(World world) {
        this.world = world;
    }

    Mail write(String author, int thread, boolean reply, byte[] file) {
        var mail = new Mail((reply ? "reply " : "tip ") + byText.size(), author, thread, reply, file, diskLosses);
        mail.writtenAt = world.scheduler.now();
        byText.put(mail.text, mail);
        return mail;
    }

    Mail byText(String text) {
        return Optional.ofNullable(byText.get(text)).orElseThrow(() -> new AssertionError("nobody wrote " + text));
    }

    List<Mail> all(Predicate<Mail> condition) {
        return byText.values().stream().filter(condition).toList();
    }

    int diskLosses() {
        return diskLosses;
    }

    boolean mayHaveExpired(Mail mail) {
        return mail.expires <= world.day(CLOCK_TOLERANCE);
    }

    /** Whether its author has a receipt that still counts. */
    boolean isOwed(Mail mail) {
        return mail.isConfirmed() && !mail.deletionSent && !mayHaveExpired(mail);
    }

    /** A tip that no desk has asked for outlives its date. A liar or a lost disk can end that, as docs/protocol/store.md says. */
    void checkGrace() {
        if (!world.everyHost.stream().allMatch(SimHost::isHonest)) return;
        for (Mail tip : all(mail -> !mail.reply && mail.hadTwoCopies && !mail.askedFor && mayHaveExpired(mail))) {
            if (!tip.deletionSent && diskLosses() == tip.earlierDiskLosses)
                world.log.check(Rule.GRACE, copies(tip) > 0, "", tip + " has been erased unfetched");
        }
    }

    /** How many honest hosts have the part of it that the fewest have. */
    int copies(Mail mail) {
        return mail.items().stream().mapToInt(this::copies).min().orElse(0);
    }

    int copies(ItemId item) {
        return count(disk -> disk.whole().contains(item));
    }

    /** Whether every honest host that has the item has been seated by a seating that this person has not seen. A host
     * that has only copied it since they began may have answered them before that. */
    boolean isOnlyOnHostsUnknownTo(Person person, ItemId item) {
        return copies(item) > 0
                && world.honestHosts().stream()
                        .noneMatch(host -> shouldKnow(person, host)
                                && person.heldAtStart
                                        .getOrDefault(host, Set.of())
                                        .contains(item)
                                && host.contents().whole().contains(item))
                && !world.honestHosts().stream().allMatch(host -> shouldKnow(person, host));
    }

    /** A program is not excused by its own ignorance of a host that every answer to it has named. */
    boolean shouldKnow(Person person, SimHost host) {
        return person.knows(host)
                || (world.untrustedHosts(person) == 0
                        && inEveryViewSince.getOrDefault(host, Long.MAX_VALUE) <= person.startedAt);
    }

    /** What has held without a break since before the person's command began. */
    Readers readers(Person person) {
        audit();
        return new Readers(heldSince(readySince, person), heldSince(removedSince, person));
    }

    /** Returns the letters of the thread that have been confirmed. Only those that were shown may be deleted. */
    List<Mail> onThreadDeletion(SimJournalist by, int thread) {
        // Nobody is shown a former colleague's reply, and it goes with its thread.
        by.mayDelete.addAll(all(mail -> mail.thread == thread
                && (by.shown.contains(mail)
                        || mail.author.equals(by.name)
                        || isLeftToColleagues(mail, by)
                        || world.administrator.hasDismissed(mail.author))));
        by.shown.stream().filter(mail -> mail.thread == thread).forEach(by.erasing::add);
        by.shown.removeIf(mail -> mail.thread == thread);
        return all(mail -> mail.thread == thread && isOwed(mail));
    }

    void onRequest(SimMachine from, byte[] bytes) {
        if (world.everyHost.stream().anyMatch(host -> host.machine == from)) return;
        NewsroomId newsroom = world.administrator.invitation().newsroom();
        try {
            Request request =
                    Request.Envelope.parse(bytes, View.empty(newsroom.group())).request();
            if (request instanceof Request.Get get) get.ids().forEach(id -> onGet(from, Records.itemOf(id)));
            for (byte[] record : request instanceof Request.Put put ? put.records() : List.<byte[]>of()) {
                switch (NewsroomRecord.parse(record, newsroom)) {
                    case NewsroomRecord.Mail mail -> onPut(from, mail.item());
                    case NewsroomRecord.Deletion deletion ->
                        onDelete(from, deletion.tombstone().item(newsroom));
                    default -> {}
                }
            }
        } catch (Malformed e) {
            throw new AssertionError(from.name() + " sent a malformed request", e);
        }
    }

    /** A host's disk is replaced, or another host is signed into its seat. */
    void onDiskLoss(SimHost victim, Loss loss) throws IOException {
        audit();
        List<SimHost> others =
                world.hosts.stream().filter(host -> host != victim).toList();
        boolean saidToBeSafe = world.hosts.stream().noneMatch(host -> host.removed)
                && others.stream().anyMatch(SimHost::isHonest)
                && others.stream().allMatch(host -> host.warnings().isEmpty() && knowsAllHosts(host));
        List<Mail> stored = all(mail -> isOwed(mail) && !mail.destroyed && copies(mail) > 0);
        loss.cause();
        diskLosses++;
        world.people().forEach(person -> person.heldAtStart.remove(victim));
        for (Mail mail : stored) {
            if (saidToBeSafe && mail.goodReceipts >= 2) {
                String story = "was replaced while the others showed no warning, and " + mail + " was lost";
                world.log.check(Rule.REPLACEABLE, copies(mail) > 0, victim.machine.name(), story);
            }
            mail.destroyed = copies(mail) == 0;
            if (!mail.destroyed) continue;
            mail.destroyedAt = world.scheduler.now();
            world.log.note("", "every copy of " + mail + " is destroyed");
        }
        for (Mail mail : all(each -> each.deletionSent)) {
            mail.tombstoneDestroyed |= mail.items().stream()
                    .anyMatch(item -> count(disk -> disk.deleted().contains(item)) == 0);
        }
        audit();
    }

    /** Compares each honest host's disk with what it had before. */
    void audit() {
        List<Mail> owed = all(this::isOwed);
        var disks = new ArrayList<HostDisk.Contents>();
        for (SimHost host : world.honestHosts()) {
            HostDisk.Contents disk = host.contents();
            for (Mail mail : owed) {
                boolean kept = mail.items().stream()
                        .allMatch(item -> disk.whole().contains(item) || !host.held.contains(item));
                world.log.check(Rule.KEPT, kept, host.machine.name(), "has lost " + mail);
            }
            if (host.warnings().isEmpty()) checkCaughtUp(host, disk, owed);
            checkRemovalsKept(host);
            host.held.clear();
            host.held.addAll(disk.whole());
            disks.add(disk);
        }
        followDirectories(disks);
    }

    private void checkRemovalsKept(SimHost host) {
        for (String name : world.administrator.dismissals()) {
            boolean removed = host.contents().dismissed().contains(name);
            boolean kept = removed || !host.removals.contains(name);
            world.log.check(Rule.READERS, kept, host.machine.name(), "has taken " + name + " back");
            if (removed) host.removals.add(name);
        }
    }

    /** The host has said that it is drained, and no disk was lost since its replacement was signed. */
    void onRemovedSafely(SimHost host) {
        for (Mail mail : all(each -> isOwed(each) && each.goodReceipts >= 2)) {
            if (!host.contents().whole().containsAll(mail.items())) continue;
            String story = "was removed with the last copy of " + mail;
            world.log.check(Rule.REPLACEABLE, copies(mail) > 0, host.machine.name(), story);
        }
    }

    /** A host that shows no warning has whatever the others had when it started. */
    private void checkCaughtUp(SimHost host, HostDisk.Contents disk, List<Mail> owed) {
        if (!knowsAllHosts(host) || diskLosses > host.diskLossesAtStart) return;
        for (Mail mail : owed) {
            if (mail.confirmedAt >= host.startedAt || mail.destroyed) continue;
            boolean has = disk.whole().containsAll(mail.items());
            world.log.check(Rule.REPLACEABLE, has, host.machine.name(), "shows no warning, and lacks " + mail);
        }
    }

    private boolean knowsAllHosts(SimHost host) {
        return host.knownHosts().equals(world.administrator.seated());
    }

    private void followDirectories(List<HostDisk.Contents> disks) {
        for (SimHost host : world.hosts) {
            boolean named = world.honestHosts().stream()
                    .allMatch(each -> each.knownHosts().contains(host.key.address()));
            if (named) inEveryViewSince.putIfAbsent(host, world.scheduler.now());
            else inEveryViewSince.remove(host);
        }
        for (SimJournalist each : world.journalists) {
            boolean employed = !world.administrator.hasDismissed(each.name);
            follow(readySince, each.name, disks, disk -> employed && hasPrekeys(disk.directory(), each.name));
        }
        for (String name : world.administrator.dismissals())
            follow(removedSince, name, disks, disk -> disk.dismissed().contains(name));
    }

    /** A fact is established once every honest host has it, and stays so while any has. */
    private void follow(
            Map<String, Long> since, String name, List<HostDisk.Contents> disks, Predicate<HostDisk.Contents> fact) {
        if (disks.stream().allMatch(fact)) since.putIfAbsent(name, world.scheduler.now());
        if (disks.stream().noneMatch(fact)) since.remove(name);
    }

    private static List<String> heldSince(Map<String, Long> since, Person person) {
        return since.entrySet().stream()
                .filter(fact -> fact.getValue() <= person.startedAt)
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean hasPrekeys(@Nullable KeyDirectory directory, String name) {
        return directory != null
                && List.of(world.day(CLOCK_TOLERANCE.negated()), world.day(CLOCK_TOLERANCE)).stream()
                        .allMatch(day -> names(directory.recipients(day).keySet(), name));
    }

    private static boolean names(Collection<Journalist> journalists, String name) {
        return journalists.stream().anyMatch(each -> each.name().equals(name));
    }

    private int count(Predicate<HostDisk.Contents> has) {
        return (int)
                world.honestHosts().stream().map(SimHost::contents).filter(has).count();
    }

    private void onPut(SimMachine from, Item item) {
        Mail mail = identify(from, item);
        if (mail == null) return;
        if (item.header().kind() == Item.Kind.FILES) {
            if (!item.id().equals(mail.files)
                    && !all(other -> item.id().equals(other.files) && !other.letters.isEmpty())
                            .isEmpty()) world.log.count("letters that link to the files of another");
            mail.files = item.id();
            mail.filesExpire = item.header().expires();
        }
        if (item.header().kind() != Item.Kind.LETTER || mail.letters.contains(item.id())) return;
        mail.letters.add(item.id());
        mail.expires = Math.min(item.header().expires(), mail.filesExpire);
        mail.deletionSent |= deletionsSent.contains(item.id());
    }

    private @Nullable Mail identify(SimMachine from, Item item) {
        for (Person person : world.people()) {
            // A desk also sends the replies of earlier commands again, but never their files.
            boolean isPresent = person instanceof SimSource || item.header().kind() == Item.Kind.FILES;
            if (person.machine == from && isPresent) return person.sending;
        }
        for (SimSource source : world.sources) {
            try {
                return byText(
                        SealedLetter.open(item, source.keys.replyKey()).letter().text());
            } catch (Malformed _) {
                // It is not a reply to this source.
            }
        }
        return null;
    }

    private void onGet(SimMachine from, ItemId item) {
        for (SimJournalist journalist : world.journalists) {
            if (journalist.machine != from) continue;
            all(mail -> mail.letters.contains(item)).forEach(mail -> mail.askedFor = true);
            // A desk that has the letter asks only for its tombstone.
            all(mail -> mail.letters.contains(item) && !journalist.hadAtUnlock.contains(mail.text))
                    .forEach(mail -> journalist.fetchedAt.put(mail, journalist.startedAt));
        }
    }

    /** No tip is, since these journalists list their threads and never mark one as read. */
    private static boolean isLeftToColleagues(Mail mail, SimJournalist deleter) {
        return mail.reply && !mail.readers.contains(deleter.name);
    }

    private void onDelete(SimMachine from, ItemId item) {
        deletionsSent.add(item);
        for (Mail mail : all(each -> each.letters.contains(item) || item.equals(each.files))) {
            boolean asked = mail.deletionAllowed
                    || world.journalists.stream()
                            .anyMatch(each -> each.mayDelete.contains(mail)
                                    && (each.machine == from || isLeftToColleagues(mail, each)));
            if (isOwed(mail)) world.log.check(Rule.KEPT, asked, from.name(), "deletes " + mail + " unasked");
            mail.deletionSent = true;
        }
    }
}
