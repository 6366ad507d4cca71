import org.hollowmere.client.Client;
import org.hollowmere.client.Event;

/// Keeps one stream busy in both directions for longer than its tunnels live, and checks every byte and receipt.
///
///     java -cp 'daemon/target/lib/*' scripts/LongStream.java MINUTES RECEIVER_DATA SENDER_DATA

void main(String[] arguments) throws Exception {
    Instant end = Instant.now().plus(Duration.ofMinutes(Long.parseLong(arguments[0])));
    Client receiver = Client.connect(Path.of(arguments[1]));
    Client sender = Client.connect(Path.of(arguments[2]));
    String address = receiver.open("long-stream");
    sender.openThrowaway();

    var random = new Random();
    var waits = new ArrayList<Long>();
    for (long seq = 0; Instant.now().isBefore(end); seq++, Thread.sleep(200)) {
        byte[] data = new byte[random.nextInt(20_000)];
        random.nextBytes(data);
        Instant sent = Instant.now();
        Client.await(sender.send("long", address, data));
        String back = take(receiver, sender, seq, data);
        waits.add(Duration.between(sent, Instant.now()).toMillis());
        Client.await(receiver.answer(back, data));
        take(sender, receiver, seq, data);
    }
    Collections.sort(waits);
    IO.println("%d messages each way, all correct; wait in ms: median %d, p99 %d, worst %d"
            .formatted(waits.size(), waits.get(waits.size() / 2), waits.get(waits.size() * 99 / 100), waits.getLast()));
}

/// Checks and acknowledges a message, sees its receipt arrive, and returns its stream's label.
String take(Client to, Client from, long seq, byte[] data) throws IOException {
    Event arrival = next(to);
    if (!(arrival instanceof Event.Message message && message.seq() == seq && Arrays.equals(message.data(), data))) {
        throw new IOException("expected message " + seq + ", not " + arrival);
    }
    Client.await(to.ack(message.stream(), seq));
    Event outcome = next(from);
    if (outcome instanceof Event.Delivered receipt && receipt.seq() == seq) return message.stream();
    throw new IOException("expected receipt " + seq + ", not " + outcome);
}

Event next(Client client) throws IOException {
    Event event = client.poll(Duration.ofSeconds(61));
    return event instanceof Event.Published ? next(client) : event;
}
