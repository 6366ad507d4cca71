package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.all;
import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.children;
import static org.hollowmere.cleaner.formats.XmlTree.is;
import static org.hollowmere.cleaner.formats.XmlTree.remove;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.w3c.dom.Element;

/**
 * Replaces a field of a Word document by the words that it shows, if a viewer would compute it again from what the copy lacks:
 * the properties, the settings, the file's name or its owner's profile (ECMA-376 part 1, 17.16). So it does with a field that
 * has words which it does not show, such as an entry for the index or the other branch of a condition.
 */
final class WordFields {
    private static final Pattern FROZEN = Pattern.compile("(?i)\\s*(AUTHOR|TITLE|SUBJECT|KEYWORDS|COMMENTS|INFO"
            + "|DOCPROPERTY|DOCVARIABLE|FILENAME|FILESIZE|TEMPLATE|LASTSAVEDBY|(CREATE|SAVE|PRINT)DATE|EDITTIME|REVNUM"
            + "|USER(NAME|INITIALS|ADDRESS)|MERGE(FIELD|REC|SEQ)|ADDRESSBLOCK|GREETINGLINE|CITATION|BIBLIOGRAPHY"
            + "|XE|TC|TA|IF|FILLIN|PRIVATE)\\b");

    /** These give a value to a name, and show nothing. Other fields may need it. */
    private static final Pattern ASSIGNMENT = Pattern.compile("(?i)\\s*(SET|ASK)\\b");

    private static final class Field {
        final StringBuilder instruction = new StringBuilder();

        /** Its marks and its instruction, with all of any field inside that. */
        final List<Element> unseen = new ArrayList<>();

        final List<Element> result = new ArrayList<>();
        boolean inResult;
        boolean drawsOnFrozen;

        List<Element> current() {
            return inResult ? result : unseen;
        }
    }

    private final DeletedRows deleted;
    private final Cleaning cleaning;

    WordFields(DeletedRows deleted, Cleaning cleaning) {
        this.deleted = deleted;
        this.cleaning = cleaning;
    }

    void freeze(Element story) {
        for (Element field : all(story, "fldSimple")) {
            if (!freezes(attribute(field, "instr"), field.getTextContent())) continue;
            for (Element shown : children(field)) field.getParentNode().insertBefore(shown, field);
            remove(field);
        }
        var open = new ArrayDeque<Field>();
        for (Element piece : all(story)) {
            if (!is(piece.getParentNode(), "r") || is(piece, "rPr")) continue;
            String mark = attribute(piece, "fldCharType");
            if (mark.equals("begin")) open.push(new Field());
            Field field = open.peek();
            if (field == null) continue;
            (mark.isEmpty() ? field.current() : field.unseen).add(piece);
            if (is(piece, "instrText") && !field.inResult) field.instruction.append(piece.getTextContent());
            field.inResult |= mark.equals("separate");
            if (mark.equals("end")) end(open.pop(), open);
        }
    }

    private boolean freezes(String instruction, String shown) {
        if (ASSIGNMENT.matcher(instruction).lookingAt()) cleaning.ask(Hidden.TEXT, instruction.strip());
        if (deleted.isEmpty() || !instruction.strip().startsWith("="))
            return FROZEN.matcher(instruction).lookingAt();
        deleted.onFrozen(instruction, shown);
        return true;
    }

    private void end(Field field, ArrayDeque<Field> open) {
        String shown = field.result.stream()
                .filter(piece -> is(piece, "t"))
                .findFirst()
                .map(Element::getTextContent)
                .orElse("");
        boolean frozen = freezes(field.instruction.toString(), shown) || field.drawsOnFrozen;
        if (frozen) field.unseen.forEach(XmlTree::remove);
        Field outer = open.peek();
        if (outer == null) return;
        outer.current().addAll(field.unseen);
        outer.current().addAll(field.result);
        outer.drawsOnFrozen |= frozen && !outer.inResult;
    }
}
