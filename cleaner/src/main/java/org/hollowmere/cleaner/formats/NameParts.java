package org.hollowmere.cleaner.formats;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What may name somebody in a field such as "ACME\Bloggs, Jo (Finance)". Directories and people join names, logins and departments in
 * any order and with any signs, so nothing is taken for the name, and nothing is thrown away for being something else.
 *
 * @param phrases which count however they are written
 * @param surnames which count only with a capital, since many are also plain words
 */
record NameParts(List<String> phrases, List<String> surnames) {
    /** A shorter one is too often a plain word, or a part of a code. */
    private static final int LEAST_LONE_LENGTH = 4;

    /** Only its login names anybody, and that is a field by itself. */
    private static final Pattern PATH = Pattern.compile("(?s)([/\\\\~]|\\p{Alpha}:[/\\\\]|\\p{Alpha}+://).*");

    /** A mail address's domain, a title or an initial. */
    private static final Pattern NO_NAME =
            Pattern.compile("@[\\w-]+\\.[\\w.-]+|(?<=\\S )\\p{Lu}\\.?(?=[ ,]|$)|\\b(?i:dr|prof|mrs?|ms|jr|sr)\\b\\.?");

    private static final Pattern SEPARATOR = Pattern.compile("[^\\p{L}\\p{M}\\p{N} .,_'’-]| - ");
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+");

    static NameParts of(String field) {
        var parts = new NameParts(new ArrayList<>(List.of(field)), new ArrayList<>());
        if (PATH.matcher(field).matches()) return parts;
        String whole = Normalizer.normalize(field, Normalizer.Form.NFC);
        Stream.of(whole, withDigraphs(whole), whole.replaceAll("(?i)([aou])e|(a)a", "$1$2"))
                .distinct()
                .forEach(parts::addSpelling);
        return parts;
    }

    /** As German and Nordic names are written where their letters are lacking. */
    private static String withDigraphs(String name) {
        return name.replaceAll("(?iu)ä", "Ae")
                .replaceAll("(?iu)[öø]", "Oe")
                .replaceAll("(?iu)ü", "Ue")
                .replaceAll("(?iu)å", "Aa");
    }

    private void addSpelling(String field) {
        phrases.add(field);
        List<List<String>> parts = SEPARATOR
                .splitAsStream(NO_NAME.matcher(field).replaceAll(" "))
                .map(part ->
                        WORD.matcher(part).results().map(MatchResult::group).toList())
                .toList();
        for (List<String> words : parts) {
            if (words.size() == 1) addLone(words.getFirst());
            else addSeveral(words);
        }
    }

    /** A login, a surname or a department. Scripts without capitals have short names. */
    private void addLone(String word) {
        int first = word.codePointAt(0);
        if (Character.getType(first) == Character.OTHER_LETTER) phrases.add(word);
        else if (word.length() >= LEAST_LONE_LENGTH) (Character.isUpperCase(first) ? surnames : phrases).add(word);
    }

    /** Which word is the surname differs from one country to the next, so each counts. So do neighbours, for short names. */
    private void addSeveral(List<String> words) {
        phrases.add(String.join(" ", words));
        for (int i = 0; i < words.size(); i++) {
            String word = words.get(i);
            if (word.length() >= LEAST_LONE_LENGTH) surnames.add(word);
            if (i > 0 && isProper(words.get(i - 1)) && isProper(word)) phrases.add(words.get(i - 1) + " " + word);
        }
    }

    private static boolean isProper(String word) {
        int first = word.codePointAt(0);
        return Character.isLetter(first) && !Character.isLowerCase(first);
    }
}
