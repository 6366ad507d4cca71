package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Transcript;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.scenario.Scenario;

/** Where the time went, in a benchmark or a traced simulation. Conversations come from several threads. */
final class TimeFigures {
    private final Checker checker;
    private final Scenario scenario;
    private final Machines machines;
    private final Journeys journeys;
    private final List<Offer> offers = Collections.synchronizedList(new ArrayList<>());
    private final boolean measured;

    TimeFigures(Checker checker, Scenario scenario) {
        this.checker = checker;
        this.scenario = scenario;
        machines = new Machines(checker.network(), scenario);
        journeys = new Journeys(checker, machines, scenario);
        measured = machines.count() > 0 || checker.network().of(Kind.SENT).size() > 0;
    }

    void add(Transcript conversation) {
        if (!measured || conversation.isToDeadAddress()) return;
        var own = new ArrayList<Offer>();
        for (Fate fate : conversation.messages()) {
            long at = fate.scheduledAt();
            if (at < 0 || at >= scenario.durationMillis() || checker.timeline().excusesEitherEnd(conversation, fate))
                continue;
            own.add(new Offer(
                    at,
                    Distribution.between(at, fate.deliveredAt()),
                    conversation.sender(),
                    conversation.target(),
                    fate.isFirstContact(),
                    journeys.of(conversation, fate)));
        }
        offers.addAll(own);
    }

    void write(ObjectNode report) {
        if (!measured) return;
        ObjectNode time = report.putObject("time");
        // Every machine sends to the hot addresses, so trouble at one of those would hide all differences between
        // machines.
        List<PeriodFigures> ordinary = periods(
                "to addresses that are not hot",
                offers.stream().filter(offer -> !machines.isHot(offer.target())).toList());
        if (machines.count() > 0)
            new PhaseFigures(checker, machines, time.putArray("phases")).write(scenario, ordinary);
        ArrayNode written = time.putArray("periods");
        for (List<PeriodFigures> periods : List.of(periods("to all addresses", offers), ordinary)) {
            for (PeriodFigures period : periods) if (!period.offers().isEmpty()) period.write(written.addObject());
        }
    }

    private List<PeriodFigures> periods(String which, List<Offer> messages) {
        return Period.of(scenario, machines.faults()).stream()
                .map(period -> new PeriodFigures(checker.timeline(), machines, period, which, messages))
                .toList();
    }
}
