package org.hollowmere.mail.facts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** One run of a mailbox, with its reader's connection. */
final class Run {
    final FakeHosts.View view;
    final Ledger ledger;
    final Sweeper sweeper;
    final List<Showing> shown = new ArrayList<>();
    Asker asker = Asker.UNKNOWN;
    Reading reading;
    private final FakeHosts hosts;

    Run(FakeHosts hosts, int unheard) {
        this.hosts = hosts;
        view = hosts.new View();
        view.unheard = unheard;
        ledger = new Ledger(view, new RowsInMemory(), false, new Random(hosts.now), _ -> {});
        sweeper = new Sweeper(ledger);
        reading = connect();
    }

    Reading connect() {
        hosts.now += 1000;
        long since = hosts.now;
        shown.clear();
        asker = new Asker(since, 0);
        reading = new Reading(ledger, new RowsInMemory(), asker.connection(), it -> it.sentAt() > since);
        return reading;
    }

    List<Showing> readPage() throws StorageFailure {
        List<Showing> page = reading.next(hosts.now);
        reading.onGiven(new ArrayDeque<>(page.stream().map(Showing::name).toList()));
        page.forEach(it -> reading.labels().onShown(it.label().toString()));
        shown.addAll(page);
        return page;
    }

    /** The texts that are new on this connection. */
    List<String> read() throws StorageFailure {
        var texts = new ArrayList<String>();
        reading.poll();
        for (List<Showing> page = readPage(); !page.isEmpty(); page = readPage())
            page.forEach(it -> texts.add(Sender.textOf(it.part())));
        return texts;
    }

    Acks.Result ack(Showing message) throws StorageFailure {
        return ack(message.label().toString(), message.name().seq());
    }

    Acks.Result ackById(Showing message) throws StorageFailure {
        return ack(StreamLabels.of(message.name().stream()), message.name().seq());
    }

    Acks.Result ack(String label, long seq) throws StorageFailure {
        return Acks.write(ledger, List.of(Acks.Request.of(reading, label, seq)), hosts.now)
                .results()
                .getFirst()
                .result();
    }

    /** Stores an answer to a stream of this connection's, as the mailbox does. */
    StoredLetter storeAnswer(long stream, String label, String... texts) throws StorageFailure {
        reading.labels().open(label);
        StoredLetter letter =
                new Sender(hosts, stream, false).answering(asker, label).write(true, texts);
        ledger.write(List.of(Fact.Label.of(letter, label, letter.sentAt())));
        hosts.store(letter, view.unheard);
        return letter;
    }
}
