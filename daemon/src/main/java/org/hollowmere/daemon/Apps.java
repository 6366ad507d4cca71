package org.hollowmere.daemon;

import java.io.IOException;
import java.security.SecureRandom;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.bytes.AllowedUsers;
import org.hollowmere.daemon.bytes.ByteDestinations;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.config.AppSettings;
import org.hollowmere.daemon.config.NameFile;
import org.hollowmere.daemon.sam.SamBridge;
import org.hollowmere.daemon.serve.Service;
import org.hollowmere.daemon.serve.Sites;
import org.hollowmere.daemon.socks.ShortNames;
import org.hollowmere.daemon.socks.SocksProxy;
import org.hollowmere.node.LocalMemory;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.SiteKeys;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the services, the SOCKS proxy and the SAM bridge that the operator asked for. */
final class Apps {
    private static final Logger LOG = LoggerFactory.getLogger("router");

    private Apps() {}

    static Sites start(
            AppSettings settings,
            int maxAddresses,
            RouterLoop loop,
            DataDirectory directory,
            LocalMemory memory,
            Crypto crypto)
            throws Problem {
        boolean listens = settings.socksPort() != null || settings.samPort() != null;
        var ports = new LocalPorts(
                loop, memory, listens ? AllowedUsers.of(settings.allowedUsers(), loop) : AllowedUsers.everyone(loop));
        var hosts = new ByteDestinations(
                loop.destinations(), loop, new SecureRandom(), ports.maxSockets(), memory, maxAddresses);
        var sites = new Sites(hosts, ports, crypto);
        for (Service service : settings.services()) offer(service, directory, sites);
        try {
            if (settings.socksPort() != null) {
                SocksProxy.start(settings.socksPort(), ports, hosts, ShortNames.in(NameFile.in(directory), loop));
            }
        } catch (IOException e) {
            throw cannotListen(settings.socksPort(), "--socks", e);
        }
        try {
            if (settings.samPort() != null) SamBridge.start(settings.samPort(), ports, hosts, crypto);
        } catch (IOException e) {
            throw cannotListen(settings.samPort(), "--sam", e);
        }
        return sites;
    }

    private static void offer(Service service, DataDirectory directory, Sites sites) throws Problem {
        SiteKeys keys = SiteKeys.load(directory, service.name());
        String what = "Cannot serve '" + service.name() + "': ";
        // A mailbox that is offline has not taken its keys.
        if (directory.isMailbox(service.name()) || sites.isTaken(keys.seed(), service)) {
            throw new BadSettings(what + "a mailbox or another service has that name.", "Choose another name.");
        }
        try {
            keys.restrict(sites.offer(keys.seed(), service, _ -> LOG.info("A service is online"))
                    .destination());
        } catch (Refused _) {
            throw new BadSettings(
                    what + "the router has reached its limit on addresses or tunnels.",
                    "Raise --max-addresses or --max-tunnels.");
        }
    }

    static Problem cannotListen(Object port, String option, IOException cause) {
        return Problem.cannot(
                "listen on TCP port " + port, cause, "Stop whatever uses that port, or give " + option + " another.");
    }
}
