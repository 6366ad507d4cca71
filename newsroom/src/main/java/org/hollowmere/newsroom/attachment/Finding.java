package org.hollowmere.newsroom.attachment;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.hollowmere.newsroom.text.Text;

/** One thing that a file says about where it came from. */
public record Finding(Kind kind, String field, String value) {
    private static final int MAX_VALUE = 200;

    /** The most dangerous first. Each has the names that mat2 and exiftool give to such fields. */
    public enum Kind {
        LOCATION("GPS(Position|Coordinates|Latitude|Longitude)|City|Sub-location|(?i:location)"),
        NAME("(?i:author|artist|lastModifiedBy|initial-creator|printed-by|by-line|copyright|company|manager|uname)"
                + "|Creator|dc:creator|XPAuthor|(Camera)?OwnerName"),
        COMMENTS("(User|XP)?Comment"),
        LINK("hidden link"),
        DEVICE("Make|Model|(Body|Lens|Internal)?SerialNumber|HostComputer|Software|Application|creator|producer"),
        TIME("DateTimeOriginal|CreateDate|ModifyDate|creation-date|mod-date|created|modified"),
        OTHER(".*");

        private final Pattern fields;

        Kind(String fields) {
            this.fields = Pattern.compile("(?s)(\\w+:)?(" + fields + ")");
        }

        /** Such as "where you were". */
        public String describe() {
            return Text.of("finding_" + name().toLowerCase(Locale.ROOT));
        }

        boolean identifies() {
            return this == LOCATION || this == NAME || this == COMMENTS;
        }
    }

    static Finding of(String field, String value) {
        Kind kind = Arrays.stream(Kind.values())
                .filter(each -> each.fields.matcher(field).matches())
                .findFirst()
                .orElseThrow();
        String shown = value.length() > MAX_VALUE ? value.substring(0, MAX_VALUE) + "…" : value;
        return new Finding(kind, Text.printable(field), Text.printable(shown));
    }
}
