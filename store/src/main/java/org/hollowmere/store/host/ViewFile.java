package org.hollowmere.store.host;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Interrupts;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;

/**
 * A host's view, on its disk. The file has two slots, which are overwritten in turn, so a torn write spoils only the view
 * that nobody has been told yet, and a full disk does not keep a host from learning that another has restarted.
 */
final class ViewFile {
    private static final int VERSION = 1;
    private static final int SLOT = 4096;

    /** @param met the seats that are not vacant, and for which {@link #hasMet} holds */
    private record Slot(View view, List<Seating> overlooked, Set<Integer> met) {
        byte[] toBytes() {
            var out = new WireWriter().u8(VERSION);
            view.write(out);
            Encoding.writeList(out, overlooked, Seating::write);
            // The others are listed, since the zeros of an earlier version then mean none.
            List<Integer> unmet = seatsOf(view).filter(not(met::contains)).toList();
            Encoding.writeList(out, unmet, (seat, to) -> to.u8(seat));
            return Arrays.copyOf(out.toBytes(), SLOT);
        }
    }

    private final Path file;
    private Slot saved;
    private int nextSlot;

    ViewFile(Path file, View known) throws IOException {
        this.file = file;
        if (Files.notExists(file)) {
            Platform.current().disk().publish(Files.write(PrivateFiles.newDraft(file), new byte[2 * SLOT]), file);
        }
        Platform.current().disk().settle(file); // A killed process may have left its last view unsynced.
        byte[] slots = Arrays.copyOf(Files.readAllBytes(file), 2 * SLOT);
        Slot first = parse(slots, 0, known);
        Slot second = parse(slots, 1, known);
        View view = first.view.merge(second.view);
        saved = new Slot(
                view,
                overlookedIn(view, Stream.concat(first.overlooked.stream(), second.overlooked.stream())),
                Stream.concat(first.met.stream(), second.met.stream()).collect(toSet()));
        nextSlot = view.equals(first.view) && saved.met.equals(first.met) ? 1 : 0;
    }

    View view() {
        return saved.view;
    }

    /** The view's formers, and each holder that this host has seen an old copy of the operator's folder replace unawares. */
    List<Address> formers() {
        return Stream.concat(
                        view().formers().stream(), saved.overlooked.stream().map(Seating::host))
                .distinct()
                .filter(host -> view().runOf(host).isEmpty())
                .toList();
    }

    /** Says whether anything was new. It is synced when this returns. */
    boolean learn(View other) throws IOException {
        View merged = view().merge(other);
        if (merged.equals(view())) return false;
        Stream<Seating> earlier = Stream.concat(view().seatings().stream(), saved.overlooked.stream());
        save(new Slot(merged, overlookedIn(merged, earlier), saved.met));
        return true;
    }

    /** Whether this host's key names that seat, or it has caught up from it, or has seen it serving. Two hosts can open without a third. */
    boolean hasMet(int seat) {
        return saved.met.contains(seat);
    }

    void meet(List<Run> runs) throws IOException {
        var met = new HashSet<>(saved.met);
        runs.forEach(run -> met.add(run.seating().seat()));
        if (!met.equals(saved.met)) save(new Slot(view(), saved.overlooked, met));
    }

    private void save(Slot slot) throws IOException {
        Interrupts.deferDuring(() -> {
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.position((long) nextSlot * SLOT);
                for (var rest = ByteBuffer.wrap(slot.toBytes()); rest.hasRemaining(); ) channel.write(rest);
                Platform.current().disk().force(channel, file);
            }
        });
        nextSlot = 1 - nextSlot;
        saved = slot;
    }

    private static Stream<Integer> seatsOf(View view) {
        return view.seatings().stream().map(Seating::seat);
    }

    private static List<Seating> overlookedIn(View view, Stream<Seating> earlier) {
        List<Seating> all = earlier.filter(holder -> view.seatings().stream().anyMatch(it -> it.overlooks(holder)))
                .toList();
        return View.of(view.group(), all).seatings();
    }

    /** A view that is lost makes the disk an old one, which every start allows for. */
    private static Slot parse(byte[] slots, int slot, View known) {
        try {
            var in = new WireReader(slots, slot * SLOT, SLOT);
            Encoding.version(in, VERSION, VERSION);
            View view = known.merge(View.read(in, known));
            List<Seating> overlooked = Seating.readAll(in, known.group());
            List<Integer> unmet = Encoding.list(in, Seating.SEATS, WireReader::u8);
            return new Slot(
                    view, overlooked, seatsOf(view).filter(not(unmet::contains)).collect(toSet()));
        } catch (Malformed _) {
            return new Slot(known, List.of(), seatsOf(known).collect(toSet()));
        }
    }
}
