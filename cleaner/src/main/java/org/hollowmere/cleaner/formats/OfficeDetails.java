package org.hollowmere.cleaner.formats;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Finds people's names, folders on their computers, comments and tracked changes in the parts of an office file. */
final class OfficeDetails {
    private static final int MAX_FINDINGS = 200;
    /** A file's address, a drive's letter, or a share on the office's network. Word's fields double each backslash. */
    private static final Pattern LOCAL_PATH =
            Pattern.compile("(?i)\\bfile:[/\\\\]|\\b[a-z]:\\\\+[^\\s\\\\]|\\\\\\\\[\\w.-]+\\\\+\\w");

    /** A link that names a folder, and is not to the web. Programs save links to files relative to the document. */
    private static final Pattern LINK_TO_FOLDER =
            Pattern.compile("(?is)(?!https?:|mailto:|data:|#)(\\.\\.[/\\\\])*+.*([/\\\\]|%5c).*");

    /** OpenDocument's other links are to the file's own parts. */
    private static final Pattern LEAVES_PACKAGE = Pattern.compile("(?s)(\\.\\./|/|[\\w+.-]+:).*");

    private static final Pattern EMAIL =
            Pattern.compile("(?U)(?<![\\w.+-])[\\w.+-]++@(\\p{L}[\\w-]*+\\.){1,5}\\p{L}{2,}");

    private static final Set<String> COMMENT_ELEMENTS = Set.of("annotation", "comment", "threadedComment", "cm");
    private static final Set<String> CHANGE_ELEMENTS = Set.of("ins", "del", "changed-region");
    private static final Set<String> OTHER_ELEMENTS =
            Set.of("Application", "generator", "created", "modified", "creation-date", "Template");
    private static final Set<String> NAME_ELEMENTS =
            Set.of("creator", "lastModifiedBy", "initial-creator", "printed-by", "author", "Company", "Manager");
    private static final Set<String> NAME_ATTRIBUTES = Set.of(
            "absPath url",
            "cmAuthor name",
            "author name",
            "person displayName",
            "fileSharing userName",
            "header userName",
            "pivotCacheDefinition refreshedBy",
            "userInfo name",
            "permStart ed",
            "customWorkbookView name",
            "scenario user");

    private final Set<Finding> found = new LinkedHashSet<>();

    private final Set<String> emailsInAttributes = new LinkedHashSet<>();
    private final Set<String> emailsInText = new HashSet<>();
    private boolean hasComments;

    OfficeDetails(Map<String, byte[]> parts) throws XMLStreamException {
        for (var part : parts.entrySet()) {
            if (part.getValue().length > 0 && OfficeFiles.isXml(part.getKey())) read(XmlFilter.read(part.getValue()));
        }
    }

    List<Finding> findings() {
        return List.copyOf(found);
    }

    boolean hasComments() {
        return hasComments;
    }

    List<String> names() {
        return found.stream()
                .filter(finding -> finding.kind() == Finding.Kind.NAME)
                .map(Finding::value)
                .toList();
    }

    List<String> unshownEmails() {
        return emailsInAttributes.stream()
                .filter(email -> !emailsInText.contains(email))
                .toList();
    }

    static boolean leavesPackage(String link) {
        return LEAVES_PACKAGE.matcher(link).matches();
    }

    private void read(XMLStreamReader xml) throws XMLStreamException {
        String element = "";
        var field = new StringBuilder();
        while (xml.hasNext()) {
            xml.next();
            if (xml.isCharacters()) collectEmails(xml.getText(), emailsInText);
            if (xml.isStartElement()) {
                element = xml.getLocalName();
                startTag(xml);
                if (element.equals("fldChar")) endField(field);
            } else if (xml.isEndElement()) {
                element = "";
            } else if (xml.isCharacters() && NAME_ELEMENTS.contains(element)) {
                addName(xml.getText());
            } else if (xml.isCharacters() && OTHER_ELEMENTS.contains(element)) {
                add(Finding.of(element, xml.getText()));
            } else if (xml.isCharacters() && element.equals("instrText")) {
                field.append(xml.getText());
            }
        }
        endField(field);
    }

    /** The instruction of one of Word's fields is not shown, and may be spread over several runs. */
    private void endField(StringBuilder field) {
        if (LOCAL_PATH.matcher(field).find()) addName(field.toString());
        field.setLength(0);
    }

    private void startTag(XMLStreamReader xml) {
        // MathML's annotation is the formula itself, as it was typed.
        boolean comment = COMMENT_ELEMENTS.contains(xml.getLocalName())
                && !String.valueOf(xml.getNamespaceURI()).endsWith("/MathML");
        hasComments |= comment;
        if (comment || CHANGE_ELEMENTS.contains(xml.getLocalName())) add(new Finding(Finding.Kind.COMMENTS, "", ""));
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            String attribute = xml.getAttributeLocalName(i);
            collectEmails(xml.getAttributeValue(i), emailsInAttributes);
            if (isLocalPath(attribute, xml.getAttributeValue(i))
                    || isLinkToFolder(xml, attribute, xml.getAttributeValue(i))
                    || attribute.equals("author")
                    || NAME_ATTRIBUTES.contains(xml.getLocalName() + " " + attribute)) {
                addName(xml.getAttributeValue(i));
            }
        }
    }

    private static void collectEmails(String text, Set<String> emails) {
        if (text.contains("@")) EMAIL.matcher(text).results().forEach(email -> emails.add(email.group()));
    }

    /** A number format such as h:\m only looks like one. */
    private static boolean isLocalPath(String attribute, String value) {
        return !attribute.equals("formatCode") && LOCAL_PATH.matcher(value).find();
    }

    private static boolean isLinkToFolder(XMLStreamReader xml, String attribute, String value) {
        boolean external = attribute.equals("Target")
                ? "External".equals(xml.getAttributeValue(null, "TargetMode"))
                : attribute.equals("href") && leavesPackage(value);
        return external && LINK_TO_FOLDER.matcher(value).matches();
    }

    private void addName(String name) {
        if (!name.isBlank()) add(Finding.of("author", name.strip()));
    }

    private void add(Finding finding) {
        if (found.size() < MAX_FINDINGS || finding.kind() == Finding.Kind.NAME) found.add(finding);
    }
}
