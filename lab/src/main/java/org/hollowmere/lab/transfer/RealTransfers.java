package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Set;
import org.hollowmere.daemon.testnet.TestnetMailHosts;
import org.hollowmere.daemon.testnet.TestnetNewsroom;
import org.hollowmere.lab.bench.LiveNetwork;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.text.Problem;

/** Times transfers among real processes, one at a time. */
record RealTransfers(LiveNetwork network, Cast cast, Set<Via> vias, Duration limit, Table table) {
    void run(Plan plan, List<Payload> payloads) throws IOException, InterruptedException, Problem {
        start(plan);
        var roundTrips = new ArrayList<Double>();
        for (Cast.Pair pair : cast.pairs()) roundTrips.add(time(Via.CLIENT, pair, new Payload(1)));
        double roundTrip = Table.percentile(roundTrips, 50);
        table.add(Via.CLIENT.toString(), 1, cast.source(), roundTrip, roundTrips);
        for (Payload payload : payloads) {
            for (List<Via> together : rounds()) {
                var seconds = new EnumMap<Via, List<Double>>(Via.class);
                for (Cast.Pair pair : cast.pairs()) {
                    for (Via via : together)
                        seconds.computeIfAbsent(via, _ -> new ArrayList<>()).add(time(via, pair, payload));
                }
                seconds.forEach((via, runs) -> table.add(
                        via.toString(),
                        payload.length(),
                        via == Via.DESK ? cast.hosts().getFirst() : cast.source(),
                        roundTrip,
                        runs));
            }
        }
    }

    /** Only a desk can check a tip, and it needs one to fetch. */
    private List<List<Via>> rounds() {
        return vias.stream()
                .map(via -> via == Via.TIP || via == Via.DESK ? List.of(Via.TIP, Via.DESK) : List.of(via))
                .distinct()
                .toList();
    }

    private void start(Plan plan) throws IOException, InterruptedException, Problem {
        boolean hasNewsroom = vias.contains(Via.TIP) || vias.contains(Via.DESK);
        var newsroom = new TestnetNewsroom(network.asTestnet(cast.hosts()));
        if (hasNewsroom) newsroom.plan();
        if (vias.contains(Via.MAILBOX)) mailHosts().plan();
        for (Cast.Pair pair : cast.pairs()) {
            if (vias.contains(Via.SOCKS) || vias.contains(Via.PAGE)) network.socks(pair.receiver());
            if (!vias.contains(Via.SAM)) continue;
            network.sam(pair.sender());
            network.sam(pair.receiver());
        }
        network.start(plan.routers().stream()
                .limit(plan.scenario().routers())
                .filter(router -> !router.equals(cast.source()) && !router.equals(cast.desk()))
                .toList());
        if (hasNewsroom) newsroom.open();
        if (vias.contains(Via.MAILBOX)) mailHosts().open();
    }

    private TestnetMailHosts mailHosts() throws IOException {
        return new TestnetMailHosts(network.asTestnet(cast.hosts()));
    }

    private double time(Via via, Cast.Pair pair, Payload payload) {
        try {
            return Trial.run(trial -> measure(via, pair, payload, trial), limit);
        } catch (IOException e) {
            table.remark(via + " failed: " + e.getMessage());
            return Double.POSITIVE_INFINITY;
        }
    }

    private double measure(Via via, Cast.Pair pair, Payload payload, Trial trial)
            throws IOException, InterruptedException {
        var messages = new MessageTransfers(trial, network.home(pair.sender()), network.home(pair.receiver()), payload);
        var tcp = new TcpTransfers(trial, payload);
        return switch (via) {
            case SOCKET -> messages.bySocket();
            case CLIENT -> messages.byClient();
            case MAILBOX ->
                messages.toMailbox(Files.readString(mailHosts().token()).strip());
            case SOCKS -> tcp.bySocks(network.home(pair.sender()), network.socks(pair.receiver()));
            case PAGE ->
                new PageVisit(payload.length())
                        .time(trial, network.home(pair.sender()), network.socks(pair.receiver()));
            case SAM -> tcp.bySam(network.sam(pair.sender()), network.sam(pair.receiver()));
            case TIP, DESK -> visit(via, payload);
        };
    }

    private double visit(Via via, Payload payload) throws IOException, InterruptedException {
        List<String> lines = network.visit(
                via == Via.TIP ? cast.source() : cast.desk(),
                NewsroomVisit.class,
                NewsroomVisit.jvmOptions(via, payload));
        lines.subList(0, lines.size() - 1).forEach(table::remark);
        return Double.parseDouble(lines.getLast());
    }
}
