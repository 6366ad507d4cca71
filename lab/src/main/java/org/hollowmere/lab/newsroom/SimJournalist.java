package org.hollowmere.lab.newsroom;

import static java.util.Objects.requireNonNullElse;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.StoredLetter;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;
import org.jspecify.annotations.Nullable;

/** Uses {@link HostSync} as {@code hollowmere desk} does. */
final class SimJournalist extends Person {
    private static final String PASSPHRASE = "correct horse battery staple";

    @FunctionalInterface
    private interface Work {
        void run(JournalistStore desk, HostSync hosts) throws Problem, IOException;
    }

    /** A restored desk, and what the judge knew of the desk when the backup was made. */
    private record Saved(
            SimDisk.Image disk, Set<Mail> shown, Set<Mail> erasing, Set<Mail> erased, Map<Mail, Long> fetchedAt) {}

    /** What they have seen and then asked to delete. The hosts may be told much later. */
    final Set<Mail> mayDelete = new HashSet<>();

    /** What the desk has shown, and has not been asked to delete. */
    final Set<Mail> shown = new HashSet<>();

    /** What the desk has been asked to delete since it was last looked at. */
    final Set<Mail> erasing = new HashSet<>();

    /** What the desk has shown, and then erased. */
    final Set<Mail> erased = new HashSet<>();

    /** When the command began that last asked a host for each letter. */
    final Map<Mail, Long> fetchedAt = new HashMap<>();

    /** The texts of the letters that the desk had when the present command began. */
    final Set<String> hadAtUnlock = new HashSet<>();

    /** The hosts as they were before the last check at which all had answered, and had caught up. */
    @Nullable
    HostRuns lastFullCheck;

    /** Whether the last check warned of a loss, which then stays until the desk is locked. */
    boolean seesLossWarning;

    @Nullable
    Journalist card;

    boolean wasRestored;

    private final Set<String> filesSaidToBeLost = new HashSet<>();
    private @Nullable Saved backup;
    private int backupsBegun;

    /** The last that the desk was given. */
    private @Nullable Invitation given;

    SimJournalist(World world, String name) {
        super(world, name);
    }

    void makeDesk() {
        start("makes a desk", _ -> {
            var joining = new BootstrapOptions(List.of(), true, 1);
            card = JournalistStore.create(
                    machine.disk().folder(), PASSPHRASE, name, world.administrator.invitation(), joining);
        });
    }

    void fetch(int looks) {
        atDesk("fetches", (desk, hosts) -> {
            if (world.administrator.hasDismissed(name)) listRegardless(desk);
            for (int left = looks; left > 0; left--) {
                HostRuns before = HostRuns.of(world);
                List<String> warnings = hosts.sync();
                world.judge.onDeskChecked(this, before, warnings);
                warnings.forEach(this::told);
                desk.warnings().onShown(warnings);
                list(desk, warnings);
                download(desk, hosts);
                if (left > 1) pauseBetweenLooks();
            }
        });
    }

    void reply(int choice, int fileBytes) {
        atDesk("opens a thread to reply", (desk, hosts) -> {
            SimSource source = choose(desk, choice);
            if (source == null) return;
            Mail reply = world.truth.write(
                    name, source.thread, true, Bytes.random(Platform.current().random(), fileBytes));
            sending = reply;
            try {
                int copies = hosts.reply(
                        source.keys.thread().id(), reply.text, InMemoryFile.of(reply), Upload.ProgressListener.NONE);
                told(reply + " " + HostSync.describeReceipts(copies));
                world.judge.onReplySent(this, reply, copies, desk.warnings().texts());
            } catch (Problem e) {
                world.judge.onNotConfirmed(reply, e);
                throw e;
            }
        });
    }

    void deleteThread(int choice, boolean online) {
        atDesk("opens a thread to delete it", (desk, hosts) -> {
            SimSource source = choose(desk, choice);
            if (source == null) return;
            ThreadId id = source.keys.thread().id();
            var before = Set.copyOf(mayDelete);
            var wasShown = Set.copyOf(shown);
            List<Mail> thread = world.truth.onThreadDeletion(this, source.thread);
            boolean confirmed;
            try {
                if (!online) desk.delete(id);
                confirmed = online && hosts.delete(List.of(id));
            } catch (Problem e) {
                if (e.what().contains("nothing was deleted")) {
                    mayDelete.retainAll(before);
                    shown.addAll(wasShown);
                    erasing.removeAll(wasShown);
                }
                throw e;
            }
            told("Thread " + source.thread + ": " + HostSync.describeDeletion(confirmed));
            list(desk, null);
            if (confirmed) world.judge.onThreadErased(this, thread);
        });
    }

    /** The backup is restored at once, on a disk that no fault reaches, to stand ready for {@link #restore}. */
    void backUp() {
        atDesk("makes a backup", (desk, _) -> {
            Path folder = machine.disk().folder();
            Path spare = Files.createDirectory(folder.resolveSibling(name + "-backup-" + ++backupsBegun));
            Backup.write(desk, spare.resolve("file"));
            Path restored = spare.resolve("desk");
            Backup.restore(spare.resolve("file"), restored);
            var files = new TreeMap<Path, byte[]>();
            try (var all = Files.walk(restored)) {
                for (Path file : all.filter(Files::isRegularFile).toList())
                    files.put(folder.resolve(restored.relativize(file)), Files.readAllBytes(file));
            }
            backup = new Saved(
                    new SimDisk.Image(files),
                    Set.copyOf(shown),
                    Set.copyOf(erasing),
                    Set.copyOf(erased),
                    Map.copyOf(fetchedAt));
        });
    }

    void restore() throws IOException {
        Saved saved = backup;
        if (saved == null || !done().isDone()) return;
        world.log.note(name, "loses their computer, and restores a backup");
        world.log.count("desks restored");
        machine.kill();
        machine.disk().restore(saved.disk);
        replace(shown, saved.shown);
        replace(erasing, saved.erasing);
        replace(erased, saved.erased);
        fetchedAt.clear();
        fetchedAt.putAll(saved.fetchedAt);
        lastFullCheck = null;
        given = null;
        wasRestored = true;
    }

    private static void replace(Set<Mail> set, Set<Mail> contents) {
        set.clear();
        set.addAll(contents);
    }

    /** As {@code desk list} does. */
    private void list(JournalistStore desk, @Nullable List<String> warnings) throws IOException {
        world.judge.onDeskShown(this, look(desk), warnings);
        for (ThreadSummary thread : desk.inbox().threads()) {
            if (!thread.isSetAside()) continue;
            for (StoredLetter stored : desk.inbox().letters(thread.id()))
                world.judge.onSetAside(this, stored.letter().text());
        }
        desk.inbox().onListed(desk.inbox().threads());
    }

    /** Someone who has been dismissed need not use a program that distrusts stale hosts. */
    private void listRegardless(JournalistStore desk) throws IOException {
        HostGroup hosts = hosts();
        var credential = Credential.sign(desk.profile().key(), hosts.network().address(), hosts.newsroom());
        var listed = new ArrayList<ItemId>();
        var _ = hosts.client()
                .read(
                        Records.letters(),
                        Encoding.bytesOf(credential::write),
                        Cursor.START,
                        line -> {
                            listed.add(Records.itemOf(line.id()));
                            return false;
                        },
                        new Patience(
                                Assurance.ALL,
                                Assurance.ONE_HOST,
                                hosts.network().timeouts().response()));
        world.judge.onListedToFormerJournalist(this, listed);
    }

    private void download(JournalistStore desk, HostSync hosts) throws Problem, IOException {
        List<String> warnings = hosts.download(Upload.ProgressListener.NONE);
        warnings.forEach(this::told);
        desk.warnings().onShown(warnings);
        for (StoredLetter stored : letters(desk)) {
            Letter letter = stored.letter();
            FilesLink link = letter.files();
            if (link == null) continue;
            ByteArrayOutputStream file = desk.attachments().has(link) ? new ByteArrayOutputStream() : null;
            if (file != null) {
                desk.attachments().copy(letter, 0, file);
                world.log.note(name, "has the file of " + letter.text());
            }
            boolean lost = file == null && stored.marks().contains(StoredLetter.Mark.FILES_LOST);
            if (lost && filesSaidToBeLost.add(letter.text())) world.judge.onFileSaidToBeLost(this, letter.text());
            List<String> said = lost ? List.of(Text.of("desk_files_lost")) : warnings;
            world.judge.onFileShown(this, letter.text(), file == null ? null : file.toByteArray(), said);
        }
    }

    private void atDesk(String what, Work work) {
        if (card == null) return;
        start(what, process -> {
            try (JournalistStore desk =
                    JournalistStore.unlock(machine.disk().folder(), PASSPHRASE, new NewsroomConverter())) {
                Invitation newest = world.administrator.invitation();
                if (!newest.equals(requireNonNullElse(given, desk.profile().invitation()))) desk.follow(newest);
                given = newest;
                hadAtUnlock.clear();
                letters(desk).forEach(stored -> hadAtUnlock.add(stored.letter().text()));
                work.run(desk, new HostSync(desk, dial(process, desk.profile().invitation())));
            }
        });
    }

    private @Nullable SimSource choose(JournalistStore desk, int choice) {
        List<ThreadId> threads =
                desk.inbox().threads().stream().map(ThreadSummary::id).toList();
        List<SimSource> known = world.sources.stream()
                .filter(source -> threads.contains(source.keys.thread().id()))
                .toList();
        return known.isEmpty() ? null : World.pick(known, choice);
    }

    private List<Judge.Shown> look(JournalistStore desk) throws IOException {
        List<Judge.Shown> all = letters(desk).stream()
                .map(stored -> new Judge.Shown(stored.letter().text(), stored.author()))
                .toList();
        world.log.note(name, "sees " + all);
        return all;
    }

    private static List<StoredLetter> letters(JournalistStore desk) throws IOException {
        var letters = new ArrayList<StoredLetter>();
        for (ThreadSummary thread : desk.inbox().threads())
            letters.addAll(desk.inbox().letters(thread.id()));
        return letters;
    }
}
