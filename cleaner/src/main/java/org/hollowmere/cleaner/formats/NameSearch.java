package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jsoup.Jsoup;

/**
 * Searches all of what is to be sent for the names, logins and paths that cleaning removed. It needs no list of the places
 * where programs put them. Pictures and recordings are made anew from pixels or samples, and have no text.
 */
public final class NameSearch {
    private static final Pattern HOME = Pattern.compile(
            "(?i)(?:(?<!\\w)|(?:(?:file|smb)://|\\\\\\\\)[\\w.-]++|/mnt/[a-z]|/var)[/\\\\](?:Users|home|Documents and Settings)[/\\\\]+([^/\\\\\\p{Cntrl}\"<,;]{1,64})");

    /** Every match of that has one of these. */
    private static final List<String> HOME_ENDINGS =
            List.of("home/", "home\\", "users/", "users\\", "settings/", "settings\\");

    /** The formats' own identifiers, which name companies. */
    private static final Pattern SCHEMA = Pattern.compile("(http://schemas\\.|application/vnd\\.|urn:)\\S*");

    /** What programs and makers of computers fill in when they know no name, and what stands beside many. */
    private static final Pattern NOBODY =
            Pattern.compile("((unknown|microsoft|office|windows|corporation|default|user|author"
                    + "|owner|admin|administrator|guest|anonymous|root|localhost|public|shared|home|none|pc|hp|dell|lenovo"
                    + "|desktop|laptop|copyright|all|rights|reserved|they|them|hers) ?)+");

    private static final Pattern MARKS = Pattern.compile("\\p{M}+");

    /** Letters that Unicode does not take apart, each with what is typed for it. */
    private static final Map<Integer, String> TYPED_AS = Stream.of(
                    "ıi łl ŁL øo ØO đd ĐD ðd ÐD ħh ĦH ŧt ŦT ŋn ŊN əe ƏE ßss ẞSS æae ÆAe œoe ŒOe þth ÞTh".split(" ", -1))
            .collect(toMap(pair -> pair.codePointAt(0), pair -> pair.substring(1)));

    private static final LetterMap UNMARKED = new LetterMap(NameSearch::unmarked);

    /** A sigma has another small form at the end of a word. */
    private static final LetterMap FOLDED =
            new LetterMap(letter -> unmarked(letter).toLowerCase(Locale.ROOT).replace('ς', 'σ'));

    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+");

    /** Scripts without capitals put no space, or not always one, around a name. */
    private static final String CASED = "[\\p{Lu}\\p{Ll}]";

    private static final Pattern PACKAGES = Pattern.compile("zip|(doc|xls|ppt)x|od[tspg]");
    private static final Pattern AS_THEY_ARE = Pattern.compile("txt|csv|tsv|json|xml|vcf|ics|bin|db");

    /** A word goes on through other elements, since editors split it into runs wherever they like. */
    private static final Set<String> BREAKS = Set.of("p", "h", "c", "si", "v", "s", "tab", "br", "line-break", "text");

    /** What Windows, DOS, macOS and Unix have saved text in, around the world. */
    private static final String CODE_PAGES =
            "windows-1252 windows-1250 windows-1251 windows-1253 windows-1254 windows-1255"
                    + " windows-1256 windows-1257 windows-1258 x-windows-874 windows-31j GBK Big5 x-windows-949 IBM850 IBM852 IBM866"
                    + " x-MacRoman x-MacCyrillic KOI8-U ISO-8859-2 EUC-JP";

    /** A name that has no accents where it was removed may have any in a text. */
    private static final List<Charset> LATIN_PAGES = Stream.of(CODE_PAGES.split(" ", -1))
            .map(Charset::forName)
            .filter(page -> page.newEncoder().canEncode("ö"))
            .filter(page -> page.newEncoder().maxBytesPerChar() == 1)
            .toList();

    /** As JSON and Java write a letter, and as XML does. */
    private static final Pattern ESCAPE = Pattern.compile("(?:\\\\u|&#x)(\\p{XDigit}{4});?|&#(\\d{3,5});");

    private static final int PIECE = 64 << 10;
    private static final int OVERLAP = 2 << 10;
    private static final int MAX_FOUND = 100;

    /** A full name of this many letters is not part of other words by chance. */
    private static final int DISTINCTIVE_LENGTH = 10;

    /** The {@code key} is its longest word, which is far quicker to look for than the pattern. */
    private record Name(String written, String key, Pattern spellings) {}

    /** It counts only with a capital, since many are also plain words. */
    private record Surname(String key, Pattern spellings) {}

    private final List<Name> names = new ArrayList<>();
    private final List<Surname> surnames = new ArrayList<>();

    /** The first, and those that can write a name's word which is not ASCII. */
    private final List<Charset> codePages;

    private final boolean homeFolders;
    private final Set<String> found = new LinkedHashSet<>();

    private NameSearch(List<String> removed, boolean homeFolders) {
        for (String name : removed) {
            NameParts parts = NameParts.of(name);
            sought(parts.phrases()).forEach(words -> lookFor(name, words));
            sought(parts.surnames()).forEach(words -> lookForSurname(String.join("", words)));
        }
        this.homeFolders = homeFolders;
        List<String> foreign = removed.stream()
                .flatMap(name -> WORD.matcher(name).results().map(MatchResult::group))
                .filter(name -> !US_ASCII.newEncoder().canEncode(name))
                .map(name -> inArabicLetters(Normalizer.normalize(name, Normalizer.Form.NFC)))
                .toList();
        codePages = Stream.of(CODE_PAGES.split(" ", -1))
                .filter(page -> CODE_PAGES.startsWith(page)
                        || foreign.stream().anyMatch(Charset.forName(page).newEncoder()::canEncode))
                .map(Charset::forName)
                .toList();
    }

    /** The names and paths among them, and the logins in those paths. */
    public static List<String> namesIn(List<Finding> findings) {
        return findings.stream()
                .filter(finding -> finding.kind() == Finding.Kind.NAME)
                .map(Finding::value)
                .flatMap(name -> Stream.concat(Stream.of(name.split("; ?", -1)), logins(name)))
                .filter(NameSearch::isSomebody)
                .distinct()
                .toList();
    }

    /** Whether a cleaned copy with this ending, or a file that goes as it is, has anything to search. */
    public static boolean canSearch(String ending) {
        return PACKAGES.matcher(ending).matches()
                || AS_THEY_ARE.matcher(ending).matches()
                || ending.matches("svg|html");
    }

    /** Those of the names that the content has. A file that goes as it is takes little memory, and is not parsed. */
    public static List<String> find(List<String> names, String ending, InputStream content) throws IOException {
        return new NameSearch(names, false).results(ending, content);
    }

    /** The same, and anybody's home folder. */
    static List<String> findWithHomeFolders(List<String> names, String ending, InputStream content) throws IOException {
        return new NameSearch(names, true).results(ending, content);
    }

    static Stream<String> logins(String text) {
        return HOME.matcher(text).results().map(path -> path.group(1));
    }

    private static Stream<List<String>> sought(List<String> parts) {
        return parts.stream()
                .filter(NameSearch::isSomebody)
                .map(NameSearch::words)
                .distinct();
    }

    private static boolean isSomebody(String name) {
        String words = String.join(" ", words(name));
        return words.length() > 1
                && !words.matches("[\\d ]{1,4}")
                && !NOBODY.matcher(words).matches();
    }

    private static List<String> words(String name) {
        return WORD.matcher(FOLDED.apply(name))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** Names are often typed without their accents, and with the nearest letters that a keyboard or a code page has. */
    private static String unmarked(int letter) {
        String apart = Normalizer.normalize(Character.toString(letter), Normalizer.Form.NFKD);
        return inArabicLetters(MARKS.matcher(apart).replaceAll(""))
                .codePoints()
                .mapToObj(bare -> TYPED_AS.getOrDefault(bare, Character.toString(bare)))
                .collect(joining());
    }

    private static String inArabicLetters(String text) {
        return text.replace('ی', 'ي').replace('ک', 'ك');
    }

    /** "Jo Bloggs" is also found as "Bloggs, Jo" and "jo.bloggs". */
    private void lookFor(String name, List<String> words) {
        String orders = Stream.of(0, 1, -1)
                .map(distance -> {
                    var order = new ArrayList<>(words);
                    Collections.rotate(order, distance);
                    return String.join("(?:%20|%2c|[^\\p{L}\\p{N}]){0,8}", order);
                })
                .distinct()
                .collect(joining("|"));
        String key = Collections.max(words, Comparator.comparingInt(String::length));
        boolean distinctive = words.size() > 1 && String.join("", words).length() >= DISTINCTIVE_LENGTH;
        names.add(new Name(
                name,
                key,
                Pattern.compile(distinctive ? orders : "(?<!" + CASED + ")(" + orders + ")(?!" + CASED + ")")));
    }

    private void lookForSurname(String word) {
        surnames.add(new Surname(word, Pattern.compile("(?<!\\p{L})(?=\\p{Lu})(?iu:" + word + ")(?!\\p{L})")));
    }

    private List<String> results(String ending, InputStream content) throws IOException {
        try {
            search(ending, content);
        } catch (XMLStreamException e) {
            throw new IOException("the copy is malformed", e);
        }
        return List.copyOf(found);
    }

    private void search(String ending, InputStream content) throws IOException, XMLStreamException {
        if (PACKAGES.matcher(ending).matches())
            searchMembers(new ZipInputStream(content, ISO_8859_1), !ending.equals("zip"));
        else if (AS_THEY_ARE.matcher(ending).matches()) searchBytes(content);
        else if (ending.equals("svg")) searchXml(XmlFilter.read(content.readAllBytes()));
        else if (ending.equals("html"))
            searchText(Jsoup.parse(new String(content.readAllBytes(), UTF_8)).text());
    }

    private void searchMembers(ZipInputStream zip, boolean office) throws IOException, XMLStreamException {
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
            String name = entry.getName();
            if (office) searchText("/" + name);
            if (office && OfficeFiles.isXml(name)) searchXml(XmlFilter.read(zip.readAllBytes()));
            else search(name.substring(name.lastIndexOf('.') + 1), zip);
        }
    }

    private void searchXml(XMLStreamReader xml) throws XMLStreamException {
        var passage = new StringBuilder();
        while (xml.hasNext()) {
            xml.next();
            if (xml.isCharacters()) {
                searchText(xml.getText());
                passage.append(xml.getText());
            } else if (xml.isEndElement() && BREAKS.contains(xml.getLocalName())) {
                passage.append('\n');
            }
            for (int i = 0; xml.isStartElement() && i < xml.getAttributeCount(); i++) {
                if (!SCHEMA.matcher(xml.getAttributeValue(i)).matches()) searchText(xml.getAttributeValue(i));
            }
        }
        searchText(passage.toString());
    }

    /** Its encoding is not known, so it is read in each that is common. */
    private void searchBytes(InputStream content) throws IOException {
        byte[] piece = new byte[PIECE];
        for (int kept = 0; ; kept = OVERLAP) {
            int length = kept + content.readNBytes(piece, kept, PIECE - kept);
            String text = new String(piece, 0, length, UTF_8);
            searchText(text);
            if (text.contains("\ufffd")) {
                var pages = new LinkedHashSet<>(codePages);
                if (mayBeLatin(piece, length)) pages.addAll(LATIN_PAGES);
                for (Charset page : pages) searchText(new String(piece, 0, length, page));
            }
            if (!text.contains("\0") && (text.contains("\\") || text.contains("&#"))) searchText(unescaped(text));
            if (text.contains("\0")) {
                for (Charset wide : List.of(UTF_16LE, UTF_16BE)) searchText(new String(piece, 0, length, wide));
            }
            if (length < PIECE) return;
            System.arraycopy(piece, PIECE - OVERLAP, piece, 0, OVERLAP);
        }
    }

    /** Half of the bytes of compressed data are not ASCII. Reading those in every Latin page would take minutes for a large file. */
    private static boolean mayBeLatin(byte[] piece, int length) {
        int high = 0;
        for (int i = 0; i < length; i++) high += piece[i] >>> 31;
        return high < PIECE / 3;
    }

    private static String unescaped(String text) {
        String spaced = text.replace("\\n", " ").replace("\\r", " ").replace("\\t", " ");
        if (!spaced.contains("\\u") && !spaced.contains("&#")) return spaced;

        return ESCAPE.matcher(spaced)
                .replaceAll(it -> Matcher.quoteReplacement(Character.toString(
                        it.group(1) == null ? Integer.parseInt(it.group(2)) : Integer.parseInt(it.group(1), 16))));
    }

    private void searchText(String text) {
        String folded = FOLDED.apply(text);
        for (Name name : names) {
            if (folded.contains(name.key)
                    && !found.contains(name.written)
                    && name.spellings.matcher(folded).find()) add(name.written);
        }
        for (Surname surname : surnames) {
            if (!folded.contains(surname.key)
                    || found.stream().anyMatch(it -> words(it).contains(surname.key))) continue;
            Matcher match = surname.spellings.matcher(UNMARKED.apply(text));
            if (match.find()) add(match.group());
        }
        if (homeFolders && HOME_ENDINGS.stream().anyMatch(folded::contains)) {
            HOME.matcher(text).results().forEach(path -> add(path.group()));
        }
    }

    private void add(String name) {
        if (found.size() < MAX_FOUND) found.add(name);
    }
}
