package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.PrivateFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "keys",
        description = {
            "Back up a destination's keys, move them to another router, or delete them.",
            "Whoever has them can impersonate that destination. Routers that have them online at once each need their own --slot."
        })
final class KeysCommand {
    private static final Path PIPE = Path.of("-");
    private static final int LONGEST_KEY_FILE = 1024;

    @Command(name = "list", description = "Show this router's named destinations and their addresses.")
    void list(@Mixin DataOption data, @Mixin Output output) throws Problem {
        for (String name : data.directory().destinationNames()) show(name, data.directory(), output);
    }

    @Command(name = "export", description = "Write a destination's keys to a new file. They are not encrypted.")
    void export(
            @Mixin DataOption data,
            @Parameters(paramLabel = "NAME", description = "The destination.") String name,
            @Parameters(paramLabel = "FILE", description = "Or -, to pipe them into gpg or age.") Path file)
            throws Problem {
        byte[] keys = data.directory().exportKeys(name);
        try {
            if (file.equals(PIPE)) System.out.writeBytes(keys);
            else PrivateFiles.createAnywhere(file, keys);
            if (System.out.checkError()) throw new IOException("the pipe is broken");
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, "Name a file that does not exist yet, on a disk that has room.");
        }
    }

    @Command(name = "import", description = "Import exported keys. Sound keys are never replaced.")
    void importKeys(
            @Mixin DataOption data,
            @Mixin Output output,
            @Parameters(paramLabel = "NAME", description = "What to call the destination here.") String name,
            @Parameters(paramLabel = "FILE", description = "Or -, for standard input.") Path file)
            throws Problem {
        try (InputStream in = file.equals(PIPE) ? System.in : Files.newInputStream(file)) {
            data.directory().importKeys(name, in.readNBytes(LONGEST_KEY_FILE));
        } catch (IOException e) {
            throw Problem.cannot("read " + file, e, "Name a file that `hollowmere keys export` wrote.");
        }
        show(name, data.directory(), output);
    }

    @Command(
            name = "delete",
            description = {
                "Delete a destination's keys. Without an exported copy, its address is lost permanently.",
                "An application that has it open keeps it online until it stops.",
                "A mailbox's can be deleted only if they are damaged or lost. It keeps its mail, and gets a new address."
            })
    void delete(
            @Mixin DataOption data,
            @Mixin Output output,
            @Parameters(paramLabel = "NAME", description = "The destination.") String name,
            // Lets the deletion happen. Off because deleted keys cannot be recovered. Turn it on once they are
            // exported, or the address is no longer wanted.
            @Option(names = "--yes", description = "Confirm that this cannot be undone.") boolean confirmed)
            throws Problem {
        if (!confirmed) throw new Problem("Deleted keys cannot be recovered.", "If you are sure, add --yes.");
        boolean erased = data.directory().deleteKeys(name);
        output.show(
                Json.object("ok", true, "name", name, "erased", erased),
                erased
                        ? "Deleted the keys of " + name + "."
                        : "Removed the keys of " + name + " from this router. Their file was a hard or symbolic link,"
                                + " so they still exist under its other name.");
    }

    private static void show(String name, DataDirectory directory, Output output) throws Problem {
        String address = directory.savedKeys(name).address(new SodiumCrypto()).revealText();
        output.show(Json.object("ok", true, "name", name, "address", address), address + "  " + name);
    }
}
