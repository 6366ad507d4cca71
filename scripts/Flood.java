import org.hollowmere.client.Client;
import org.hollowmere.client.Event;

/// Measures how many confirmed messages a second one destination takes, through the sockets of running routers.
///
///     java -cp 'daemon/target/lib/*' scripts/Flood.java plain|mailbox|TOKEN_FILE SECONDS BYTES RECEIVER_DATA SENDER_DATA...

static final int IN_FLIGHT_PER_SENDER = 500;

final AtomicLong confirmed = new AtomicLong();

void main(String[] arguments) throws Exception {
    int seconds = Integer.parseInt(arguments[1]);
    byte[] data = new byte[Integer.parseInt(arguments[2])];
    Client receiver = Client.connect(Path.of(arguments[3]));
    String address = switch (arguments[0]) {
        case "plain" -> receiver.open("flood");
        case "mailbox" -> receiver.openOneCopyMailbox("flood-box");
        default -> receiver.openMailbox("flood-hosts", Files.readString(Path.of(arguments[0])));
    };
    inBackground(() -> acknowledgeAll(receiver));
    for (String sender : List.of(arguments).subList(4, arguments.length)) {
        inBackground(() -> sendForEver(Path.of(sender), address, data));
    }

    var rates = new ArrayList<Long>();
    for (int second = 0; second < seconds; second++) {
        Thread.sleep(1000);
        rates.add(confirmed.getAndSet(0));
    }
    IO.println("confirmed in each second: " + rates);
    IO.println("median: " + rates.stream().sorted().toList().get(seconds / 2));
}

Void acknowledgeAll(Client receiver) throws IOException {
    while (true) {
        if (receiver.next() instanceof Event.Message message) receiver.ack(message.stream(), message.seq());
    }
}

Void sendForEver(Path router, String address, byte[] data) throws IOException {
    Client sender = Client.connect(router);
    sender.openThrowaway();
    for (int i = 0; i < IN_FLIGHT_PER_SENDER; i++) sender.send("flood", address, data);
    while (true) {
        Event event = sender.next();
        if (!(event instanceof Event.Delivered)) throw new IOException("expected a receipt, not " + event);
        confirmed.incrementAndGet();
        sender.send("flood", address, data);
    }
}

void inBackground(Callable<Void> work) {
    Thread.ofPlatform().daemon().start(() -> {
        try {
            work.call();
        } catch (Exception e) {
            System.err.println(e.getMessage());
            System.exit(1);
        }
    });
}
