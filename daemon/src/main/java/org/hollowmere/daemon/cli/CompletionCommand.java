package org.hollowmere.daemon.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        description = {"Print a completion script for bash or zsh.", "Use it with: source <(hollowmere completion)"})
final class CompletionCommand implements Runnable {
    @Override
    public void run() {
        System.out.print(AutoComplete.bash("hollowmere", Main.commandLine("")));
    }
}
