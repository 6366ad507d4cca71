package org.hollowmere.daemon.testnet;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A router or a bridge of a {@link Testnet}, as a process that is known only by the files in its data directory. */
record LocalProcess(Path data) {
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    Path log() {
        return data.resolve("log");
    }

    /** Starts it in a session of its own, where there is a way to, so that it outlives this terminal. */
    ProcessHandle start(String subcommand, List<String> options) throws IOException {
        var command = new ArrayList<String>();
        if (Files.isExecutable(SETSID)) command.add(SETSID.toString());
        command.addAll(List.of(LocalRouter.launcher().toString(), subcommand, "--testnet", "--data", data.toString()));
        command.addAll(options);
        var builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log().toFile()));
        builder.environment().put("HOLLOWMERE_NO_BUILD", "1");
        Files.createDirectories(data);
        Process process = builder.start();
        try {
            Files.writeString(data.resolve("pid"), process.pid() + "\n");
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
        return process.toHandle();
    }

    /** Process ids are reused, so one counts only while its command line names this directory. */
    Optional<ProcessHandle> find() {
        try {
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(data.resolve("pid")).strip()))
                    .filter(process -> process.info().commandLine().orElse("").contains(" --data " + data + " "));
        } catch (IOException | NumberFormatException _) {
            return Optional.empty();
        }
    }
}
