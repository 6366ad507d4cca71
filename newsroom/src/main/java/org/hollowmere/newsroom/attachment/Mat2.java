package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.hollowmere.newsroom.attachment.Screening.Verdict;
import org.hollowmere.store.platform.Futures;

/** Runs <a href="https://0xacab.org/jvoisin/mat2">mat2</a>, and keeps all that it writes in the file's folder. */
final class Mat2 {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_OUTPUT = 1 << 20;

    /** mat2 prints -1 for a date that a PDF does not have. */
    private static final Pattern FIELD = Pattern.compile("(?m)^ {4,}(\\S.*?): (?!-1$)(\\S.*)$");

    /** Said of every member of every archive, so they would crowd out the rest. They are removed all the same. */
    private static final Set<String> COMMONPLACE = Set.of("create_system", "date_time");

    /** Poppler leaves out the letters that it cannot draw, and says so only in its log. */
    private static final Pattern LETTERS_LEFT_OUT = Pattern.compile(
            "(?i)couldn't (find|create) a font|cannot convert U\\+|no font in (move|show)|font thing failed");

    /** The transparent part of a page's picture. There is none once {@link #WHITE_PAPER} has done its work. */
    private static final Pattern MASK = Pattern.compile("/SMask \\d+ \\d+ R");

    private static final String WHITE_PAPER = "sitecustomize.py";

    private Mat2() {}

    /** Nothing, if mat2 does not understand the file. It fails if mat2 cannot be run. */
    static List<Finding> findings(Path file) throws IOException {
        run("--show", file, Map.of());
        try (InputStream printed = Files.newInputStream(outputFor(file))) {
            return FIELD.matcher(new String(printed.readNBytes(MAX_OUTPUT), UTF_8))
                    .results()
                    .filter(field -> !COMMONPLACE.contains(field.group(1)))
                    .map(field -> Finding.of(field.group(1), field.group(2)))
                    .toList();
        }
    }

    /** Replaces the file with a copy without metadata, and says how that went. */
    static Verdict clean(Path file) throws IOException {
        Path modules = Files.createDirectory(file.resolveSibling("modules"));
        try (InputStream script = requireNonNull(Mat2.class.getResourceAsStream(WHITE_PAPER))) {
            Files.copy(script, modules.resolve(WHITE_PAPER));
        }
        String inherited = System.getenv("PYTHONPATH");
        String path = inherited == null || inherited.isEmpty() ? modules.toString() : modules + ":" + inherited;
        int status = run("--inplace", file, Map.of("PYTHONPATH", path, "G_MESSAGES_DEBUG", "Poppler"));
        if (status != 0 || hasTransparentPages(file)) return Verdict.NOT_CLEANED;
        try (InputStream log = Files.newInputStream(outputFor(file))) {
            return ByteSearch.finds(LETTERS_LEFT_OUT, log) ? Verdict.LETTERS_MISSING : Verdict.CLEANED;
        }
    }

    private static boolean hasTransparentPages(Path file) throws IOException {
        var found = new AtomicBoolean();
        Part.walk(file, part -> {
            if (part.format() == FileFormat.PDF && ByteSearch.finds(MASK, part.content())) found.set(true);
        });
        return found.get();
    }

    private static Path outputFor(Path file) {
        return file.resolveSibling("output");
    }

    /** Returns its exit status. */
    private static int run(String action, Path file, Map<String, String> variables) throws IOException {
        Path folder = requireNonNull(file.getParent());
        var builder = new ProcessBuilder("mat2", action, file.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFor(file).toFile());
        for (String variable : List.of("HOME", "TMPDIR", "XDG_CACHE_HOME")) {
            builder.environment().put(variable, folder.toString());
        }
        builder.environment().put("PYTHONIOENCODING", "utf-8");
        builder.environment().putAll(variables);
        Process process = builder.start();
        try {
            return Futures.await(process.onExit(), TIMEOUT).exitValue();
        } finally {
            process.destroyForcibly();
        }
    }
}
