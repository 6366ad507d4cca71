package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The work on one file and on all that is inside it: it picks each cleaner, bounds them together, and gathers what they say. */
final class Cleaning {
    /** The longest array. It is also the most that archives may unpack to, in all. */
    private static final long MAX_BYTES = Integer.MAX_VALUE - 8;

    private static final int MAX_DEPTH = 3;
    private static final int MAX_MEMBERS = 20_000;
    private static final int MAX_NAMES = 5_000;

    /** The {@code member} is empty for the file itself. */
    private record Unsearched(String member, String ending, InputStream content) {}

    final Scratch scratch;
    private final Set<Finding> findings = new LinkedHashSet<>();

    /** By the key of its text, what each note lists. */
    private final Map<String, Set<String>> notes = new LinkedHashMap<>();

    /** What the owner must agree to, with examples. */
    private final SortedMap<Hidden, Set<String>> questions = new TreeMap<>();

    private final List<Unsearched> unsearched = new ArrayList<>();
    private long unpacked;
    private int members;
    private int names;
    private int depth;

    /** The path of the member that is being cleaned. */
    private String member = "";

    Cleaning(Scratch scratch) {
        this.scratch = scratch;
    }

    static byte[] readAll(InputStream content, long length) throws IOException {
        if (length > MAX_BYTES) throw new HeldBack(Verdict.TOO_LARGE);
        byte[] bytes = new byte[(int) length];
        new DataInputStream(content).readFully(bytes);
        return bytes;
    }

    /** It throws {@link HeldBack}, or fails as the format's reader does. */
    Copy cleanAndSearch(Original file) throws IOException {
        Copy copy = searchLater("", clean(file));
        List<String> removed = NameSearch.namesIn(findings());
        for (Unsearched each : unsearched) {
            for (String name : NameSearch.findWithHomeFolders(removed, each.ending, each.content)) {
                ask(Hidden.NAMES, each.member, name);
            }
        }
        return copy;
    }

    /** Not yet, since a later member may give away a name that this one has. An archive's members come one by one. */
    Copy searchLater(String name, Copy copy) throws IOException {
        if (copy.ending().equals("zip") || !NameSearch.canSearch(copy.ending())) return copy;
        byte[] bytes = copy.bytes();
        unsearched.add(new Unsearched(pathOf(name), copy.ending(), new ByteArrayInputStream(bytes)));
        return Copy.of(copy.ending(), bytes);
    }

    /** For the words of a file whose copy shows them as a picture. */
    void searchLater(String words) {
        unsearched.add(new Unsearched(member, "txt", new ByteArrayInputStream(words.getBytes(UTF_8))));
    }

    Copy clean(Original file) throws IOException {
        file.identify();
        String ending = file.ending();
        return switch (file.format.family()) {
            case PICTURE -> Pictures.clean(file.bytes(), ending, true, this);
            case HEIF -> Pictures.cleanHeif(file.bytes(), this);
            case RECORDING -> Recordings.clean(file, this);
            case PDF -> Pdfs.clean(file.bytes(), this);
            case SVG -> Markup.cleanSvg(file.bytes(), this);
            case HTML -> Markup.cleanHtml(file.bytes(), this);
            case ZIP ->
                ending.equals("zip")
                        ? Archives.clean(file.bytes(), this)
                        : OfficeFiles.clean(file.bytes(), ending, this);
            case MAIL -> {
                Mail.findings(file.start).forEach(this::add);
                throw new HeldBack(Verdict.MAIL);
            }
            case COMPOUND ->
                throw new HeldBack(
                        switch (ending) {
                            case "msg" -> Verdict.MAIL;
                            case "cfb" -> Verdict.LOCKED;
                            default -> Verdict.OTHER_DOCUMENT;
                        });
            case OTHER_PICTURE -> throw new HeldBack(Verdict.OTHER_PICTURE);
            case OTHER_DOCUMENT -> throw new HeldBack(Verdict.OTHER_DOCUMENT);
            case OTHER_ARCHIVE -> throw new HeldBack(Verdict.OTHER_ARCHIVE);
            case FINDER_NOTES -> throw new HeldBack(Verdict.NOT_CLEANED);
            case TEXT, UNKNOWN -> {
                Format whole = file.format.inViewOf(file.start, file.bytes());
                if (whole.family() == Format.Family.UNKNOWN) ask(Hidden.UNKNOWN_MEMBERS, "");
                yield Copy.of(ending, file.bytes());
            }
        };
    }

    /** If it is held back, so is what holds it, and the reason names it. */
    Copy cleanMember(String name, Original file) {
        if (depth == MAX_DEPTH) throw new HeldBack(Verdict.OTHER_ARCHIVE);
        String holder = member;
        member = pathOf(name);
        depth++;
        try {
            return clean(file);
        } catch (IOException | RuntimeException e) {
            throw HeldBack.by(e).inside(name);
        } finally {
            depth--;
            member = holder;
        }
    }

    /** Before a member is unpacked. */
    void reserve(long length) {
        if (length < 0 || length > MAX_BYTES - unpacked || ++members > MAX_MEMBERS)
            throw new HeldBack(Verdict.TOO_LARGE);
        unpacked += length;
    }

    /** Details of little weight cannot crowd out a place. No name is left out, since what is sent is searched for each. */
    void add(Finding finding) {
        int room = finding.kind().compareTo(Finding.Kind.LINK) < 0 ? Report.MAX_FINDINGS : Report.MAX_FINDINGS / 2;
        if (finding.kind() != Finding.Kind.NAME) {
            if (findings.size() - names < room) findings.add(finding);
        } else if (findings.add(finding) && ++names > MAX_NAMES) throw new HeldBack(Verdict.TOO_LARGE);
    }

    void add(String field, @Nullable String value) {
        if (value != null && !value.isBlank()) add(Finding.of(field, value.strip()));
    }

    /** Tells the owner, by a key of the texts, how the copy differs in what it shows. */
    void note(String key, String... listed) {
        Collections.addAll(notes.computeIfAbsent(key, _ -> new LinkedHashSet<>()), listed);
    }

    /** The copy goes only if its owner agrees. The example, which may be empty, helps them to find what is meant. */
    void ask(Hidden kind, String example) {
        ask(kind, member, example);
    }

    List<Finding> findings() {
        return List.copyOf(findings);
    }

    Verdict verdict() {
        return questions.isEmpty() ? Verdict.CLEANED : questions.firstKey().verdict();
    }

    String outcome() {
        var outcome = new StringBuilder(verdict().describe());
        questions.forEach((kind, examples) -> outcome.append(' ')
                .append(Text.of(
                        kind.key(), examples.isEmpty() ? "" : Text.of("hidden_examples", Examples.joined(examples)))));
        notes.forEach((key, names) -> outcome.append(' ').append(Text.of(key, Examples.quoted(names))));
        return outcome.toString();
    }

    private void ask(Hidden kind, String path, String example) {
        Set<String> examples = questions.computeIfAbsent(kind, _ -> new LinkedHashSet<>());
        if (examples.size() > Examples.MAX_LISTED) return;
        List<String> quoted = Stream.of(example, path)
                .filter(part -> !part.isBlank())
                .map(Examples::quoted)
                .toList();
        if (quoted.size() == 2) examples.add(Text.of("hidden_in_member", quoted.getFirst(), quoted.getLast()));
        else examples.addAll(quoted);
    }

    private String pathOf(String name) {
        return member.isEmpty() ? name : member + "/" + name;
    }
}
