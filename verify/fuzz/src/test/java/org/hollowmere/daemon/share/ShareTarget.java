package org.hollowmere.daemon.share;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** A share's link and messages, and the places that a sender's names lead to. */
public final class ShareTarget implements Target {
    private static final Path FOLDER = Path.of("/folder");

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(3)) {
            case 0 -> ShareLink.parse(new String(in.rest(), StandardCharsets.UTF_8));
            case 1 -> {
                if (ShareMessage.read(in.rest()) instanceof ShareMessage.Files files) check(files.piece());
            }
            default -> {
                List<Manifest.Entry> files = Arrays.stream(
                                new String(in.rest(), StandardCharsets.UTF_8).split("\n", -1))
                        .limit(64)
                        .map(name -> new Manifest.Entry(name, 0, new byte[32]))
                        .toList();
                check(Manifest.read(new WireReader(new Manifest(files).toBytes())));
            }
        }
    }

    private static void check(Manifest manifest) {
        List<Path> places = manifest.placesIn(FOLDER);
        for (Path place : places) {
            if (!place.normalize().equals(place) || !place.startsWith(FOLDER) || place.equals(FOLDER))
                throw new AssertionError("a name leads out of the folder");
            if (places.stream().filter(other -> other.startsWith(place)).count() > 1)
                throw new AssertionError("one file is in another's way");
        }
    }
}
