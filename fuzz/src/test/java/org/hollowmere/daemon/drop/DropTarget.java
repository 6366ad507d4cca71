package org.hollowmere.daemon.drop;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** What a source and a drop say to each other. No file name that comes of it may leave its folder, or hide. */
public final class DropTarget implements Target {
    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(3)) {
            case 0 -> Answer.read(in.rest());
            case 1 -> {
                if (Request.read(in.rest()) instanceof Request.Offer offer) {
                    check(offer.manifest().harmlessNames());
                }
            }
            default -> {
                var names = new ArrayList<String>();
                while (in.hasMore() && names.size() < 8) names.add(new String(in.chunk(255), StandardCharsets.UTF_8));
                check(FileNames.harmless(names));
            }
        }
    }

    private static void check(List<String> names) {
        if (Set.copyOf(names).size() < names.size()) throw new AssertionError("two files have one name");
        for (String name : names) {
            boolean bad = name.isEmpty()
                    || name.startsWith(".")
                    || name.startsWith("-")
                    || name.chars().anyMatch(c -> c < ' ' || c == '/' || c == '\\');
            if (bad || name.getBytes(StandardCharsets.UTF_8).length > 255) throw new AssertionError("a harmful name");
        }
    }
}
