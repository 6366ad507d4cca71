package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.time.Instant;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "lookup", description = "Ask the network whether an address is online, without contacting it.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class LookupCommand extends ClientCommand {
    @Parameters(
            paramLabel = "ADDRESS",
            converter = Converters.AddressOrName.class,
            description = "The .hollow address, or its name in the data directory's file `names`.")
    private String address;

    @Mixin
    private InvitationOption invitation = new InvitationOption();

    @Override
    void talkTo(Client router) throws IOException, Problem {
        Fields found = router.lookup(invitation.inPlaceOf(data.resolve(address)));
        var text = new StringBuilder("Online, with lease set version " + found.number("version") + ".");
        if (found.all().containsKey("slot")) {
            text.append(" It is that of slot %d. Floodfills know of the slots %s."
                    .formatted(found.number("slot"), found.all().get("slots")));
        }
        for (Fields lease : found.objects("leases")) {
            text.append("\n  a lease until ").append(Instant.ofEpochMilli(lease.number("expires_at")));
        }
        output.show(found.all(), text.toString());
    }
}
