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
    private static final Pattern NO_NAME = Pattern.compile(
            "(?U)@[\\w-]+\\.[\\w.-]+|(?<=\\S )\\p{Lu}\\.?(?=[ ,]|$)|\\b(?i:dr|prof|mrs?|ms|jr|sr)\\b\\.?");

    private static final Pattern SEPARATOR = Pattern.compile("[^\\p{L}\\p{M}\\p{N} .,_'’-]| - ");

    /** Two of these can be a whole name. */
    private static final Pattern SYLLABLES = Pattern.compile("[\\p{IsHan}\\p{IsHangul}\\p{IsHiragana}\\p{IsKatakana}]");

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

    /** A comma may stand within a name, or beside it. */
    private void addSpelling(String field) {
        phrases.add(field);
        SEPARATOR
                .splitAsStream(NO_NAME.matcher(field).replaceAll(" "))
                .flatMap(part -> Stream.concat(Stream.of(part), Stream.of(part.split(",", -1))))
                .distinct()
                .forEach(part -> addPart(
                        WORD.matcher(part).results().map(MatchResult::group).toList()));
    }

    /** Which word is the surname differs from one country to the next, so each counts. So do neighbours, for short names. */
    private void addPart(List<String> words) {
        if (words.size() > 1) phrases.add(String.join(" ", words));
        int lastProper = -1;
        for (int i = 0; i < words.size(); i++) {
            addWord(words.get(i), words.size());
            if (!isProper(words.get(i))) continue;
            if (lastProper >= 0) phrases.add(String.join(" ", words.subList(lastProper, i + 1)));
            lastProper = i;
        }
    }

    /** One in small letters is a login, unless it is among so many others that they may be a sentence. */
    private void addWord(String word, int among) {
        int first = word.codePointAt(0);
        boolean isLong = word.length() >= LEAST_LONE_LENGTH;
        if (Character.getType(first) == Character.OTHER_LETTER) {
            if (isLong || among == 1 || SYLLABLES.matcher(word).lookingAt()) phrases.add(word);
        } else if (isLong) {
            (isProper(word) || among > 2 ? surnames : phrases).add(word);
        }
    }

    private static boolean isProper(String word) {
        int first = word.codePointAt(0);
        return Character.isLetter(first) && !Character.isLowerCase(first);
    }
}
