package org.hollowmere.daemon.cli;

import java.io.IOException;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;

@Command(
        name = "wake",
        description = {
            "Have a sleeping router send and fetch mail now.",
            "Unlike its other calls, this one shows when you were at the computer."
        })
final class WakeCommand extends ClientCommand {
    @Override
    void talkTo(Client router) throws IOException, Problem {
        Fields answer = Client.await(router.wake());
        boolean sleeps = router.status().all().containsKey("sleep");
        output.show(
                answer.all(),
                sleeps
                        ? "The router is calling the network, and will sleep again when it is done."
                        : "This router never sleeps, so nothing was waiting.");
    }
}
