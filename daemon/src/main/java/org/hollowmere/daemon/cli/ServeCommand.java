package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.client.Client;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.bytes.OwnSlots;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.daemon.serve.Target;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "serve",
        description = {
            "Give a local service a permanent .hollow address, until Ctrl-C.",
            "To start it whenever the router starts, name it under [serve] in the router's configuration file."
        })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class ServeCommand extends ClientCommand {
    @Spec
    private CommandSpec spec;

    @Parameters(
            index = "0",
            paramLabel = "NAME",
            description = "Your own name for the address. NAME:PORT accepts only connections to that port.")
    private String name;

    @Parameters(
            index = "1",
            paramLabel = "TARGET",
            description = {
                "Where the service listens, such as 127.0.0.1:8080 or unix:/run/site.sock.",
                "Put proxy: before either to send it the PROXY protocol, which gives each visitor a pseudonym."
            })
    private String target;

    // Shares the visitors among routers, and keeps the address up when one dies. Off because each new connection then
    // takes a round trip more. Turn it on at every router that has these keys. See journal/decisions/slots.md.
    @Option(
            names = "--slot",
            paramLabel = "K/N",
            converter = AppOptions.SlotNumber.class,
            description =
                    "Be one of N routers, at most 8, that serve this address. Give each its own K, from 0 to N - 1.")
    private OwnSlots slot = OwnSlots.SOLE;

    @Override
    void checkUsage() {
        target = Target.withFullPath(target);
        try {
            Service.parse(name, target);
        } catch (Problem e) {
            throw new ParameterException(spec.commandLine(), e.getMessage());
        }
    }

    @Override
    void talkTo(Client router) throws IOException, Problem {
        output.progress("Building tunnels and publishing the address...");
        var fields = new ArrayList<Object>(List.of("name", name, "target", target));
        if (slot.shared()) Collections.addAll(fields, "slot", slot.here().number());
        if (slot.count() > 0) Collections.addAll(fields, "slot_count", slot.count());
        String address = Client.await(router.request("serve", fields.toArray())).text("address");
        output.show(Json.object("ok", true, "address", address), address);
        output.progress("Serving. A visitor whose router has --socks 7480 can run:");
        output.progress("  " + howToVisit(address, Service.parse(name, target), data.directory()));
        while (true) router.next(); // Ends when the router does.
    }

    static String howToVisit(String address, Service service, DataDirectory directory) throws Problem {
        String link = "http://" + address + (service.port() == Service.ANY_PORT ? "" : ":" + service.port()) + "/";
        return directory.readers(service.name()).read().isPresent()
                ? "hollowmere browse --invitation FILE " + link
                : "curl --socks5-hostname 127.0.0.1:7480 " + link;
    }
}
