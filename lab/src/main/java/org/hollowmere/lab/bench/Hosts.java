package org.hollowmere.lab.bench;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.text.Problem;

/**
 * The machines of a benchmark, and the assignment of routers to them. Every machine derives the same assignment from
 * the hosts file. Each line has a name or an IPv4 address, and optionally a region, whose routers then run only on such
 * machines. They are shared out in proportion to the speeds that may follow.
 */
final class Hosts {
    private static final int FIRST_PORT = 10_000;
    private static final int PORT_LIMIT = 16_384;
    private static final String FORM =
            "Give one host to a line: a name or an IPv4 address, then perhaps a region, and then its speed from 1 to 999.";
    private static final int USUAL_SPEED = 100;

    private final List<String> names = new ArrayList<>();
    private final List<String> regions = new ArrayList<>();
    private final List<Integer> speeds = new ArrayList<>();
    private final int[] hostOf;
    private final int[] portOf;

    Hosts(List<String> lines, Plan plan) throws Problem {
        List<String> known = plan.scenario().network().regions().stream()
                .map(Scenario.Region::name)
                .toList();
        for (String[] words : words(lines)) {
            if (words.length > 1 && !known.contains(words[1])) {
                throw new Problem("Host " + words[0] + " must have one of the regions " + known + ", or none.", FORM);
            }
            if (words.length > 3 || (words.length == 3 && !words[2].matches("[1-9][0-9]{0,2}"))) {
                throw new Problem("Only a speed may follow the region of host " + words[0] + ".", FORM);
            }
            speeds.add(words.length == 3 ? Integer.parseInt(words[2]) : USUAL_SPEED);
            names.add(words[0]);
            regions.add(words.length > 1 ? words[1] : "");
        }
        hostOf = new int[plan.routers().size()];
        portOf = new int[hostOf.length];
        int[] load = new int[names.size()];
        for (PlannedRouter router : plan.routers()) {
            int host = leastLoaded(known.get(router.region()), load);
            hostOf[router.index()] = host;
            portOf[router.index()] = FIRST_PORT + load[host]++;
            if (portOf[router.index()] >= PORT_LIMIT) {
                throw new Problem("Host " + names.get(host) + " would run out of ports.", "Use more hosts.");
            }
        }
    }

    /** An address for this process alone, so that several benchmarks can share a machine. */
    static String ownLoopback() {
        return loopbackOf(ProcessHandle.current().pid());
    }

    /** The JDK takes a loopback address that ends in 255 for a broadcast address, and refuses to bind it. */
    static String loopbackOf(long pid) {
        long subnet = pid / 255;
        return "127.%d.%d.%d".formatted(64 + (subnet >> 8), subnet & 255, pid % 255);
    }

    /** The words of each line that is neither blank nor a comment. */
    static List<String[]> words(List<String> lines) {
        return lines.stream()
                .map(line -> line.replaceFirst("#.*", "").strip())
                .filter(line -> !line.isEmpty())
                .map(line -> line.split("\\s+", -1))
                .toList();
    }

    int count() {
        return names.size();
    }

    int hostOf(int router) {
        return hostOf[router];
    }

    void record(HistoryWriter history) {
        for (int host = 0; host < count(); host++) history.host(host, speeds.get(host));
        for (int router = 0; router < hostOf.length; router++) history.placed(router, hostOf[router]);
    }

    /** Whether {@code word} is the host's index, name or region. */
    boolean isCalled(int host, String word) {
        return List.of(String.valueOf(host), names.get(host), regions.get(host)).contains(word);
    }

    /** The routers' endpoints, indexed by router. */
    List<Endpoint> endpoints() throws Problem {
        var addresses = new ArrayList<byte[]>();
        for (String name : names) addresses.add(resolve(name));
        return IntStream.range(0, hostOf.length)
                .mapToObj(router -> Endpoint.of(addresses.get(hostOf[router]), portOf[router]))
                .toList();
    }

    private int leastLoaded(String region, int[] load) throws Problem {
        String wanted = regions.contains(region) ? region : "";
        int best = -1;
        for (int host = 0; host < load.length; host++) {
            if (regions.get(host).equals(wanted)
                    && (best < 0 || load[host] * speeds.get(best) < load[best] * speeds.get(host))) best = host;
        }
        if (best < 0) throw new Problem("No host can take the routers of " + region + ".", FORM);
        return best;
    }

    private static byte[] resolve(String name) throws Problem {
        try {
            return Arrays.stream(InetAddress.getAllByName(name))
                    .filter(Inet4Address.class::isInstance)
                    .findFirst()
                    .orElseThrow(UnknownHostException::new)
                    .getAddress();
        } catch (UnknownHostException _) {
            throw new Problem("Host " + name + " has no IPv4 address.", FORM);
        }
    }
}
