package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.drop.Drop;
import org.hollowmere.daemon.drop.Manifest;
import org.hollowmere.daemon.drop.Submission;
import org.hollowmere.daemon.problem.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a drop's owner. They read the disk, so they work while the router is stopped. */
abstract class DropReading implements Callable<Integer> {
    private static final String SEE_LIST = "`hollowmere drop list` shows what there is.";

    @Mixin
    DataOption data = new DataOption();

    @Mixin
    Output output = new Output();

    @Parameters(index = "0", arity = "0..1", paramLabel = "NAME", description = "The drop (default: all of yours).")
    @Nullable
    String name;

    abstract void visit(Drop drop, Submission submission) throws IOException, Problem;

    /** None stands for all. */
    abstract List<String> ids();

    /** One submission that cannot be read does not keep the owner from the others. */
    @Override
    public final Integer call() throws Problem {
        var missing = new ArrayList<>(ids());
        int exitCode = 0;
        boolean any = false;
        for (Drop drop : drops()) {
            for (Submission submission : submissionsOf(drop)) {
                if (!ids().isEmpty() && !missing.removeIf(submission.id()::equals)) continue;
                any = true;
                if (!visits(drop, submission)) exitCode = 1;
            }
        }
        if (!missing.isEmpty()) throw notFound("There is no submission " + missing.getFirst() + ".", SEE_LIST);
        if (!any) output.progress("Nothing has come yet.");
        return exitCode;
    }

    static String summary(Manifest manifest) {
        int count = manifest.files().size();
        return count + (count == 1 ? " file, " : " files, ") + ProgressBar.size(manifest.size());
    }

    static List<Map<String, Object>> describe(Manifest manifest) {
        var files = new ArrayList<Map<String, Object>>();
        for (String harmless : manifest.harmlessNames()) {
            Manifest.Entry file = manifest.files().get(files.size());
            String hash = HexFormat.of().formatHex(file.sha256());
            files.add(Json.object("name", harmless, "bytes", file.size(), "sha256", hash));
        }
        return files;
    }

    private boolean visits(Drop drop, Submission submission) throws Problem {
        try {
            visit(drop, submission);
            return true;
        } catch (IOException e) {
            if (e instanceof NoSuchFileException && Files.notExists(submission.folder())) return true;
            Problem problem = Problem.cannot("deal with " + submission.id(), e, "");
            output.event(Json.object("ok", false, "id", submission.id(), "error", "storage", "hint", problem.what()));
            System.err.println("hollowmere: " + problem.what());
            return false;
        }
    }

    private List<Drop> drops() throws Problem {
        List<Drop> drops = Drop.all(data.directory()).stream()
                .filter(drop -> name == null || drop.name().equals(name))
                .toList();
        if (!drops.isEmpty()) return drops;
        throw notFound(
                "There is no " + (name == null ? "drop" : "drop named " + name) + " in "
                        + data.directory().root() + ".",
                "Open one with `hollowmere drop open NAME`, or check --data.");
    }

    private static List<Submission> submissionsOf(Drop drop) throws Problem {
        try {
            return drop.submissions();
        } catch (IOException e) {
            throw Problem.cannot("read " + drop.folder(), e, "Check that the directory is yours.");
        }
    }

    private Problem notFound(String what, String hint) {
        return output.failure(Json.object("ok", false, "error", "not_found", "hint", hint), new Problem(what, hint));
    }

    @Command(name = "list", description = "Show what has come, and what is still coming.")
    static final class ListCommand extends DropReading {
        @Override
        List<String> ids() {
            return List.of();
        }

        @Override
        void visit(Drop drop, Submission submission) throws IOException, Problem {
            Manifest manifest = submission.manifest();
            boolean complete = submission.isComplete();
            var at = submission.lastChanged().truncatedTo(ChronoUnit.SECONDS);
            var line = Json.object("drop", drop.name(), "id", submission.id(), "complete", complete);
            line.putAll(Json.object("at", at.toEpochMilli(), "received", submission.received()));
            line.putAll(Json.object("bytes", manifest.size(), "files", describe(manifest)));
            var text = new StringBuilder(
                    String.join("  ", drop.name(), submission.id(), at.toString(), summary(manifest)));
            if (!complete) {
                text.append(" (unfinished: ")
                        .append(ProgressBar.size(submission.received()))
                        .append(" so far)");
            }
            manifest.harmlessNames().forEach(file -> text.append("\n    ").append(file));
            output.show(line, text.toString());
        }
    }

    @Command(
            name = "get",
            description = {
                "Copy complete submissions out, each into a folder named by its id.",
                "The names are made harmless. The contents are still a stranger's: open them somewhere safe."
            })
    static final class GetCommand extends DropReading {
        @Parameters(index = "1..*", paramLabel = "ID", description = "Which ones (default: all).")
        private List<String> ids = new ArrayList<>();

        @Option(
                names = {"--to", "--out"},
                paramLabel = "DIR",
                description = "Where to put the folders (default: here).")
        private Path to = Path.of("");

        @Override
        List<String> ids() {
            return ids;
        }

        @Override
        void visit(Drop drop, Submission submission) throws IOException, Problem {
            Path folder = to.resolve(submission.id());
            if (!submission.isComplete()) {
                if (!ids.isEmpty()) throw new IOException("it has not all arrived");
                output.progress(submission.id() + " has not all arrived.");
            } else if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
                output.progress(folder + " is there already, and was left as it is.");
            } else {
                List<String> paths =
                        submission.copyTo(folder).stream().map(Path::toString).toList();
                output.show(Json.object("ok", true, "id", submission.id(), "paths", paths), String.join("\n", paths));
            }
        }
    }

    @Command(name = "remove", description = "Delete submissions from the drop for good, which makes room for more.")
    static final class RemoveCommand extends DropReading {
        @Parameters(index = "1..*", arity = "1..*", paramLabel = "ID", description = "Which ones.")
        private List<String> ids = new ArrayList<>();

        @Override
        List<String> ids() {
            return ids;
        }

        @Override
        void visit(Drop drop, Submission submission) throws IOException, Problem {
            submission.remove();
            output.show(Json.object("ok", true, "id", submission.id()), "Removed " + submission.id() + ".");
        }
    }
}
