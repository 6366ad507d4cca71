package org.hollowmere.lab.load;

import picocli.CommandLine.Command;

@Command(
        name = "busy",
        description = "Measure the capacity of one machine; journal/measurements/busy-machine.md has the figures.",
        subcommands = {
            RelayCommand.class,
            ContactsCommand.class,
            StreamsCommand.class,
            DropsCommand.class,
            TransferCommand.class,
            TablesCommand.class,
            KillsCommand.class,
            CostsCommand.class
        })
public final class BusyCommand {}
