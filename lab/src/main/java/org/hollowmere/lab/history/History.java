package org.hollowmere.lab.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The history of one run, in {@code history/} under the run's output directory. */
public final class History {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private final Path directory;
    private final Run run;

    private record Part(Kind.Subject subject, long number) {
        String fileName() {
            return String.format(Locale.ROOT, "%ss-%05d%s", Kind.code(subject), number, JsonLines.SUFFIX);
        }
    }

    private History(Path directory, Run run) {
        this.directory = directory;
        this.run = run;
    }

    /** Removes what an earlier run left in {@code out}. A driver calls this before it opens any writer. */
    public static void clear(Path out) throws IOException {
        for (Path file : list(Spool.directoryIn(out), Spool.SUFFIX)) Files.delete(file);
        for (Path file : list(out.resolve("history"), JsonLines.SUFFIX)) Files.delete(file);
    }

    /** Sorts what the run's writers, now closed or dead, have written. The same events always give the same files. */
    public static History seal(Path out, Run run) throws IOException {
        Path directory = Files.createDirectories(out.resolve("history"));
        List<Path> spools = list(Spool.directoryIn(out), Spool.SUFFIX);
        var parts = new ConcurrentHashMap<Part, List<Varints>>();
        spools.parallelStream().forEach(spool -> distribute(spool, parts));
        List.copyOf(parts.keySet()).parallelStream().forEach(part -> {
            var events = new Events();
            for (Varints rows : Objects.requireNonNull(parts.remove(part))) {
                Spool.decode(rows.view(), new long[Kind.WIDEST], events::add);
            }
            events.sort();
            try {
                JsonLines.write(events, directory.resolve(part.fileName()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        JSON.writerWithDefaultPrettyPrinter()
                .writeValue(directory.resolve("run.json").toFile(), run);
        for (Path spool : spools) Files.delete(spool);
        Files.deleteIfExists(Spool.directoryIn(out));
        return new History(directory, run);
    }

    /** Opens a history that was sealed earlier. */
    public static History open(Path out) throws IOException {
        Path directory = out.resolve("history");
        return new History(
                directory, JSON.readValue(directory.resolve("run.json").toFile(), Run.class));
    }

    public Run run() {
        return run;
    }

    /** Everything but the conversations. */
    public Events network() throws IOException {
        var all = new Events();
        for (Kind.Subject subject : List.of(Kind.Subject.ROUTER, Kind.Subject.DESTINATION, Kind.Subject.HOST)) {
            eachPart(subject, part -> part).forEach(all::addAll);
        }
        return all;
    }

    /** Hands the parts about one subject to {@code work}, on all processors, and returns its results in order. */
    public <T> List<T> eachPart(Kind.Subject subject, Function<Events, T> work) throws IOException {
        return list(directory, JsonLines.SUFFIX).parallelStream()
                .filter(file -> file.getFileName().toString().startsWith(Kind.code(subject)))
                .map(file -> {
                    try {
                        return work.apply(JsonLines.read(file));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .toList();
    }

    static List<Path> list(Path directory, String suffix) throws IOException {
        if (!Files.isDirectory(directory)) return List.of();
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    private static void distribute(Path spool, Map<Part, List<Varints>> parts) {
        var own = new HashMap<Part, Varints>();
        try {
            Spool.read(spool, (kind, row) -> {
                var part = new Part(kind.subject(), row[Kind.WHO] >> kind.subject().partBits);
                Varints rows = own.computeIfAbsent(part, _ -> new Varints());
                rows.add(kind.ordinal());
                for (int i = 0; i < kind.fields().size(); i++) rows.add(row[i]);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        own.forEach((part, rows) -> parts.compute(part, (_, earlier) -> {
            List<Varints> all = earlier == null ? new ArrayList<>() : earlier;
            all.add(rows);
            return all;
        }));
    }
}
