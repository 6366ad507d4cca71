package org.hollowmere.store.host;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.node.store.PrivateFiles;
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

    private final Path file;
    private View view;
    private List<Seating> overlooked;
    private int nextSlot;

    ViewFile(Path file, View known) throws IOException {
        this.file = file;
        if (Files.notExists(file)) {
            Platform.current().disk().publish(Files.write(PrivateFiles.newDraft(file), new byte[2 * SLOT]), file);
        }
        Platform.current().disk().settle(file); // A killed process may have left its last view unsynced.
        byte[] slots = Arrays.copyOf(Files.readAllBytes(file), 2 * SLOT);
        var earlier = new ArrayList<Seating>();
        View first = parse(slots, 0, known, earlier);
        view = first.merge(parse(slots, 1, known, earlier));
        overlooked = overlookedIn(view, earlier.stream());
        nextSlot = view.equals(first) ? 1 : 0;
    }

    View view() {
        return view;
    }

    /** The view's formers, and each holder that this host has seen an old copy of the operator's folder replace unawares. */
    List<Address> formers() {
        return Stream.concat(view.formers().stream(), overlooked.stream().map(Seating::host))
                .distinct()
                .filter(host -> view.runOf(host).isEmpty())
                .toList();
    }

    /** Says whether anything was new. It is synced when this returns. */
    boolean learn(View other) throws IOException {
        View merged = view.merge(other);
        if (merged.equals(view)) return false;
        var out = new WireWriter().u8(VERSION);
        merged.write(out);
        List<Seating> unnamed = overlookedIn(merged, Stream.concat(view.seatings().stream(), overlooked.stream()));
        Encoding.writeList(out, unnamed, Seating::write);
        Interrupts.deferDuring(() -> {
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.position((long) nextSlot * SLOT);
                for (var rest = ByteBuffer.wrap(Arrays.copyOf(out.toBytes(), SLOT)); rest.hasRemaining(); )
                    channel.write(rest);
                Platform.current().disk().force(channel, file);
            }
        });
        nextSlot = 1 - nextSlot;
        view = merged;
        overlooked = unnamed;
        return true;
    }

    private static List<Seating> overlookedIn(View view, Stream<Seating> earlier) {
        List<Seating> all = earlier.filter(holder -> view.seatings().stream().anyMatch(it -> it.overlooks(holder)))
                .toList();
        return View.of(view.group(), all).seatings();
    }

    /** A view that is lost makes the disk an old one, which every start allows for. */
    private static View parse(byte[] slots, int slot, View known, List<Seating> seen) {
        try {
            var in = new WireReader(slots, slot * SLOT, SLOT);
            Encoding.version(in, VERSION, VERSION);
            View view = View.read(in, known);
            seen.addAll(Seating.readAll(in, known.group()));
            return known.merge(view);
        } catch (Malformed _) {
            return known;
        }
    }
}
