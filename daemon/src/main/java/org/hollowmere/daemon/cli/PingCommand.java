package org.hollowmere.daemon.cli;

import java.io.IOException;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ping",
        description = {
            "Time the round trip to an address.",
            "Its router answers; its application sees nothing. The first ping includes a lookup."
        })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class PingCommand extends ClientCommand {
    @Parameters(
            paramLabel = "ADDRESS",
            converter = Converters.AddressOrName.class,
            description = "The .hollow address, or its name in the data directory's file `names`.")
    private String address;

    @Option(
            names = {"-c", "--count"},
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "How many pings to send (default: ${DEFAULT-VALUE}).")
    private int count = 1;

    @Mixin
    private InvitationOption invitation = new InvitationOption();

    @Override
    void talkTo(Client router) throws IOException, Problem {
        String to = invitation.inPlaceOf(data.resolve(address));
        for (int i = 0; i < count; i++) {
            Fields answer = Client.await(router.request("ping", "address", to));
            output.show(answer.all(), "Answered in " + answer.number("wait_ms") + " ms.");
        }
    }
}
