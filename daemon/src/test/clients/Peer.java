import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Refusal;

// The program that LibrariesIT drives. peer.py and peer.mjs do the same.

private final Queue<Event.Message> unread = new ArrayDeque<>();
private final Map<String, String> labels = new HashMap<>();
private Client me;

void main(String[] arguments) throws IOException {
    try {
        me = Client.connect(Path.of(arguments[0]));
        IO.println(open(arguments[1], arguments[2]));
    } catch (IOException e) {
        report(e);
        return;
    }
    for (String line; (line = IO.readln()) != null; ) {
        try {
            obey(List.of(line.split(" ")));
        } catch (IOException e) {
            report(e);
        }
    }
    me.close();
}

private String open(String name, String keeping) throws IOException {
    if (name.equals("-")) return me.openThrowaway();
    if (keeping.equals("live")) return me.open(name);
    if (keeping.equals("file")) return me.openOneCopyMailbox(name);
    if (keeping.startsWith("drop:")) return me.openDrop(name, keeping.substring("drop:".length()));
    if (keeping.equals("kept")) me.openMailbox(name);
    else me.openMailbox(name, keeping);
    return me.drop();
}

private void obey(List<String> words) throws IOException {
    switch (words.getFirst()) {
        case "send" -> send(words.get(1), words.subList(2, words.size()));
        case "ask" -> ask(words.get(1), content(words.get(2)));
        case "read" -> {
            for (int i = 0; i < Integer.parseInt(words.get(1)); i++) {
                Event.Message message = nextMessage();
                Client.await(me.ack(message));
                IO.println("message " + message.seq() + " " + describe(message.data()));
            }
        }
        default -> {
            while (true) {
                Event.Message message = nextMessage();
                String text = new String(message.data(), StandardCharsets.UTF_8).toUpperCase(Locale.ROOT);
                Client.await(me.answer(message.stream(), text.getBytes(StandardCharsets.UTF_8)));
                me.ack(message);
            }
        }
    }
}

private void send(String to, List<String> sizes) throws IOException {
    String label = labels.computeIfAbsent(to, _ -> UUID.randomUUID().toString());
    for (var accepted : sizes.stream().map(size -> me.send(label, to, content(size))).toList()) {
        try {
            Client.await(accepted);
        } catch (Refusal refusal) {
            IO.println("failed not_delivered " + refusal.code());
            continue;
        }
        Event outcome = next(it -> it instanceof Event.Delivered || it instanceof Event.Failed);
        if (outcome instanceof Event.Failed failed) {
            labels.remove(to);
            IO.println("failed " + failed.outcome() + " " + failed.reason());
        } else {
            IO.println(me.deliveredAs(label));
        }
    }
}

private void ask(String to, byte[] data) throws IOException {
    String label = UUID.randomUUID().toString();
    Client.await(me.send(label, to, data));
    var answer = (Event.Message) next(it -> it instanceof Event.Message each && label.equals(me.answers(each)));
    Client.await(me.ack(answer));
    IO.println("answer " + describe(answer.data()));
}

private Event.Message nextMessage() throws IOException {
    return unread.isEmpty() ? (Event.Message) next(Event.Message.class::isInstance) : unread.remove();
}

private Event next(Predicate<Event> wanted) throws IOException {
    while (true) {
        Event event = me.next();
        if (wanted.test(event)) return event;
        if (event instanceof Event.Message message) unread.add(message);
    }
}

private static byte[] content(String size) {
    int length = Integer.parseInt(size);
    return Arrays.copyOf("abcdefg".repeat(length / 7 + 1).getBytes(StandardCharsets.UTF_8), length);
}

private static String describe(byte[] data) {
    try {
        return data.length + " " + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(data));
    } catch (NoSuchAlgorithmException e) {
        throw new AssertionError(e);
    }
}

private static void report(IOException e) {
    IO.println("error " + (e instanceof Refusal refusal ? refusal.code() : "disconnected"));
}
