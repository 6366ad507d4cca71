package org.hollowmere.core.networkfile;

import java.util.ArrayList;
import java.util.List;

/** The program's versions: numbers with dots between them, and perhaps a + and the number of a build. */
public final class Versions {
    private Versions() {}

    /** False if either is no version. Builds are compared only if both have one. */
    public static boolean isNewer(String version, String than) {
        if (!isVersion(version) || !isVersion(than)) return false;
        int byRelease = compareNumbers(release(version), release(than));
        if (byRelease != 0 || !version.contains("+") || !than.contains("+")) return byRelease > 0;
        return compareNumbers(build(version), build(than)) > 0;
    }

    public static boolean isVersion(String text) {
        return !numbers(release(text)).isEmpty()
                && (!text.contains("+") || !numbers(build(text)).isEmpty());
    }

    private static String release(String version) {
        return version.contains("+") ? version.substring(0, version.indexOf('+')) : version;
    }

    private static String build(String version) {
        return version.substring(version.indexOf('+') + 1);
    }

    private static int compareNumbers(String dotted, String other) {
        List<Long> first = numbers(dotted);
        List<Long> second = numbers(other);
        for (int i = 0; i < Math.max(first.size(), second.size()); i++) {
            int order = Long.compare(i < first.size() ? first.get(i) : 0, i < second.size() ? second.get(i) : 0);
            if (order != 0) return order;
        }
        return 0;
    }

    /** Empty if it is anything else. */
    private static List<Long> numbers(String dotted) {
        var numbers = new ArrayList<Long>();
        try {
            for (int start = 0, end; start <= dotted.length(); start = end + 1) {
                end = (dotted + ".").indexOf('.', start);
                numbers.add(Long.parseUnsignedLong(dotted.substring(start, end)));
            }
        } catch (NumberFormatException _) {
            return List.of();
        }
        return numbers;
    }
}
