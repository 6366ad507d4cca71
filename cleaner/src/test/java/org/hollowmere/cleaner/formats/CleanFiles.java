package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * For verify/office, which has too many files to start a process for each. It reads lines of an original's path, a tab and its
 * copy's path, and answers each with the verdict and the outcome.
 */
public final class CleanFiles {
    private CleanFiles() {}

    public static void main(String[] arguments) throws IOException {
        var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            String[] paths = line.split("\t", -1);
            Result result = clean(Files.readAllBytes(Path.of(paths[0])));
            if (result.copy.length > 0) Files.write(Path.of(paths[1]), result.copy);
            System.out.println(result.verdict + " " + result.outcome);
        }
    }

    /** The copy has no bytes if none was made. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Result(Verdict verdict, String outcome, byte[] copy) {}

    public static Result clean(byte[] file) {
        var cleaning = new Cleaning(new Scratch(UUID.randomUUID()));
        try {
            Copy copy = cleaning.cleanAndSearch(Original.of(file));
            return new Result(cleaning.verdict(), cleaning.outcome(), copy.bytes());
        } catch (IOException | RuntimeException e) {
            if (!(e instanceof HeldBack)) e.printStackTrace();
            return new Result(HeldBack.by(e).verdict, HeldBack.by(e).outcome, new byte[0]);
        } finally {
            cleaning.scratch.remove();
        }
    }
}
