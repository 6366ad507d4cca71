package org.hollowmere.cleaner.formats;

import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;

/** Tells which of the values that a document does not show hold an address. */
final class Addresses {
    static final String NOWHERE = "about:blank";

    /** Those that the formats use as their own identifiers are left out. */
    private static final String WITH_SCHEME = "(?i)(?<=\\w)://(?!(schemas\\.(openxmlformats\\.org|microsoft"
            + "\\.com)|www\\.w3\\.org|purl\\.(oclc\\.)?org|docs\\.oasis-open\\.org|openoffice\\.org"
            + "|custom(ooxml)?schemas\\.google\\.com)/)|%3A%2F%2F"
            + "|\\b(mailto|tel|sip|file):[^\\s\\d$.]|\\b(mailto|tel|sip):\\d{3}";

    private static final Pattern ANYWHERE = Pattern.compile(WITH_SCHEME);

    /** Elsewhere these could be the name of a sheet or a style, which must stay. */
    private static final Pattern IN_DESCRIPTION =
            Pattern.compile(WITH_SCHEME + "|\\bwww\\.\\w|(?<=\\w)(@[a-z][\\w-]*+\\.[a-z]{2}|\\.[a-z]{2,}+/)");

    private static final Pattern IN_FORMULA =
            Pattern.compile(WITH_SCHEME + "|\\b(HYPERLINK|WEBSERVICE|IMAGE|DDE|IMPORT[A-Z]+)\\s*\\(");

    /** With \l and nothing else, a field leads to a place in the document. Programs for citations use ADDIN. */
    private static final Pattern IN_FIELD = Pattern.compile(WITH_SCHEME
            + "|(^|\\{)\\s*+(HYPERLINK|INCLUDE(PICTURE|TEXT)?|IMPORT|LINK|DDE(AUTO)?|RD|DATABASE|ADDIN)\\b\\s*+"
            + "(?!(\\\\l\\s*+(\"[^\"]*+\"|\\w++)(\\s++\\\\[a-z])*+|\"" + NOWHERE + "\")[\\s{]*+$)");

    /** PowerPoint's buttons, such as "next slide". */
    private static final String OWN_ACTION = "ppaction://";

    private static final String XLINK = "http://www.w3.org/1999/xlink";

    private static final Set<String> FORMULAS =
            Set.of("f", "formula", "formula1", "formula2", "definedName", "calculatedColumnFormula");

    private Addresses() {}

    /** The element is a relationship that leaves the file, if it is {@code external}. */
    static boolean inAttribute(String element, QName attribute, String value, boolean external) {
        if (value.isEmpty() || value.equals(NOWHERE)) return false;
        return switch (attribute.getLocalPart()) {
            case "Target" -> external || ANYWHERE.matcher(value).find();
            // OpenDocument also names its own parts in this way.
            case "href" ->
                (attribute.getNamespaceURI().equals(XLINK) && !element.equals("a"))
                        ? OfficeDetails.leavesPackage(value)
                        : !value.startsWith("#");
            case "instr" -> inField(value);
            case "formula" -> IN_FORMULA.matcher(value).find();
            case "descr", "title", "alt", "tooltip" ->
                IN_DESCRIPTION.matcher(value).find();
            default -> !value.startsWith(OWN_ACTION) && ANYWHERE.matcher(value).find();
        };
    }

    static boolean inText(String element, String text) {
        if (FORMULAS.contains(element)) return IN_FORMULA.matcher(text).find();
        return (element.equals("title") || element.equals("desc"))
                && IN_DESCRIPTION.matcher(text).find();
    }

    /** A field within the instruction begins with a brace, as Word shows it. */
    static boolean inField(String instruction) {
        return IN_FIELD.matcher(instruction).find();
    }
}
