package org.hollowmere.lab.sim;

import java.util.List;
import java.util.regex.Pattern;

/** The violations that {@link OpenBugsTest} expects. Any run can draw one, so tests of other things look past them. */
final class OpenBugs {
    private static final Pattern STORIES = Pattern.compile("It was \\((just_back|unrenewed|reader_cut_off)\\)");

    private OpenBugs() {}

    static List<String> otherThanThese(List<String> stories) {
        return stories.stream().filter(STORIES.asPredicate().negate()).toList();
    }
}
