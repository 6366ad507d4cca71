package org.hollowmere.cleaner.formats;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.hollowmere.text.Text;

/** One thing that a file says about where it came from. Findings only inform its owner: cleaning does not depend on them. */
public record Finding(Kind kind, String field, String value) {
    private static final int MAX_VALUE = 200;

    /** The most dangerous first. Each has the names that formats give to such fields, without spaces and signs. */
    public enum Kind {
        LOCATION("GPS(Position|Coordinates|Latitude|Longitude)|City|Sublocation|location.{0,7}"),
        NAME("(WindowsXP)?Author|(album)?artist|lastModifiedBy|(initial)?creator|printedby|byline|copyright(Notice)?"
                + "|company|manager|(Camera)?OwnerName|composer|encodedby"),
        ADDRESS("(?!)"),
        ROUTE("(?!)"),
        TRACKS("(?!)"),
        COMMENTS("(User|WindowsXP|JPEG|GIF)?Comment"),
        LINK("hiddenlink"),
        DEVICE("Make|Model|(Body|Lens|Internal)?SerialNumber|HostComputer|Software|Application|generator|producer"
                + "|CreatorTool|encoder"),
        TIME("DateTime(Original)?|(Create|Modify|creation|mod)?Date|creationtime|created|modified"),
        OTHER(".*");

        private final Pattern fields;

        Kind(String fields) {
            this.fields = Pattern.compile("(?is)" + fields);
        }

        /** Such as "where you were". */
        public String describe() {
            return Text.of("finding_" + name().toLowerCase(Locale.ROOT));
        }
    }

    static Finding of(String field, String value) {
        String name = field.replaceAll("^(\\w+:|com\\.apple\\.quicktime\\.|com\\.android\\.)|\\[\\d+]|[\\W_]", "");
        Kind kind = Arrays.stream(Kind.values())
                .filter(each -> each.fields.matcher(name).matches())
                .findFirst()
                .orElseThrow();
        return of(kind, field, value);
    }

    static Finding of(Kind kind, String field, String value) {
        return new Finding(kind, shown(field), shown(value));
    }

    private static String shown(String text) {
        return Text.printable(text.length() > MAX_VALUE ? text.substring(0, MAX_VALUE) + "…" : text);
    }
}
