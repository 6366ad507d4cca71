package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The guide to bridges said to run {@code hollowmere tip --bridge cards}, which was refused as an unknown option. */
class DocumentedCommandsTest {
    private static final Pattern COMMAND = Pattern.compile("hollowmere (?!hollowmere)([a-z][^`|;&>)\\n]*)");

    private final CommandLine root = Main.commandLine("");

    @Test
    void everyCommandInTheDocsHasTheOptionsThatItIsGiven() throws IOException {
        int checked = 0;
        for (String line : documentedCommands()) {
            String[] words = Main.withDefaultSubcommand(line.split("[ \"']+"));
            if (!root.getSubcommands().containsKey(words[0])) continue;
            CommandLine command = root;
            for (String word : words) {
                command = command.getSubcommands().getOrDefault(word, command);
                if (word.matches("--[a-z-]+"))
                    assertThat(command.getCommandSpec().optionsMap().keySet())
                            .as(line)
                            .contains(word);
            }
            checked++;
        }
        assertThat(checked).isGreaterThan(100);
    }

    @Test
    void tipAndDeskOpenTheirPagesUnlessAskedForSomethingElse() {
        assertThat(Main.withDefaultSubcommand("desk")).containsExactly("desk", "open");
        assertThat(Main.withDefaultSubcommand("tip", "--bridge", "cards"))
                .containsExactly("tip", "open", "--bridge", "cards");
        for (String line :
                List.of("tip --help", "desk -h", "desk --version", "tip send --json", "tip sned", "router --client"))
            assertThat(Main.withDefaultSubcommand(line.split(" "))).isEqualTo(line.split(" "));
    }

    private static List<String> documentedCommands() throws IOException {
        var pages = new ArrayList<>(List.of(Path.of("../README.md"), Path.of("../CHANGELOG.md")));
        try (var docs = Files.walk(Path.of("../docs"))) {
            docs.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
        }
        var commands = new ArrayList<String>();
        for (Path page : pages)
            COMMAND.matcher(Files.readString(page)).results().forEach(found -> commands.add(found.group(1)));
        return commands;
    }
}
