package org.hollowmere.daemon.cli;

import java.io.IOException;
import org.hollowmere.client.Client;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.problem.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "drop",
        description = "Take files from sources, or send files to someone's drop.",
        subcommands = {
            DropCommand.Open.class,
            DropCommand.Close.class,
            DropSendCommand.class,
            DropReading.ListCommand.class,
            DropReading.GetCommand.class,
            DropReading.RemoveCommand.class
        })
final class DropCommand {
    @Command(
            name = "open",
            description = {
                "Open a drop, and print the command for a source to run.",
                "It stays open whenever the router is running. Opening it again prints the same address."
            })
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    static final class Open extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "Your own name for the drop. Sources never see it.")
        private String name;

        @Override
        void talkTo(Client router) throws IOException, Problem {
            output.progress("Building tunnels and publishing the address...");
            String address = Client.await(router.request("drop", "name", name)).text("address");
            String command = "hollowmere drop send " + address + " FILE...";
            output.show(Json.object("ok", true, "address", address, "command", command), """
                    The drop is open, and comes back whenever this router runs. A source runs:

                      %s

                    See what has come with: hollowmere drop list %s""".formatted(command, name));
        }
    }

    @Command(name = "close", description = "Take a drop offline. Its address and what has come are kept.")
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    static final class Close extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The drop.")
        private String name;

        @Override
        void talkTo(Client router) throws IOException, Problem {
            Client.await(router.request("drop", "name", name, "close", true));
            output.show(Json.object("ok", true), "The drop is closed, until you open it again.");
        }
    }
}
