package org.hollowmere.newsroom.admin;

import java.util.List;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Names;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;

/** How the administrator is shown a journalist, and names them again. Two copies of the folder can hire namesakes. */
public final class JournalistNames {
    private static final int KEY_DIGITS = 8;

    private JournalistNames() {}

    /** Their name, and the start of their key if another's name looks the same. */
    public static String of(Journalist journalist, List<Journalist> among) {
        return namesakes(among, journalist.name()).size() > 1 ? withKey(journalist) : Names.tidy(journalist.name());
    }

    static Journalist find(List<Journalist> among, String label) throws Problem {
        List<Journalist> found = among.stream()
                .filter(each -> Names.areSame(each.name(), label) || Names.areSame(withKey(each), label))
                .toList();
        if (found.isEmpty())
            throw new Problem("Nobody is called " + label + ".", "`hollowmere newsroom show` lists the journalists.");
        if (found.size() == 1) return found.getFirst();
        throw new Problem(
                "More than one journalist is called " + label + ".",
                "Nothing was changed. Name one of: "
                        + String.join(
                                ", ",
                                found.stream().map(JournalistNames::withKey).toList()));
    }

    static List<Journalist> namesakes(List<Journalist> among, String name) {
        return among.stream().filter(each -> Names.areSame(each.name(), name)).toList();
    }

    private static String withKey(Journalist journalist) {
        return Names.tidy(journalist.name()) + " #"
                + Encoding.hex(journalist.id()).substring(0, KEY_DIGITS);
    }
}
