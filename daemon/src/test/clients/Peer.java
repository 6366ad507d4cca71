import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Refusal;

// The program that ContractIT and LibrariesIT drive. peer.py and peer.mjs do the same.

private final List<Event> unread = new ArrayList<>();
private final CompletableFuture<List<CompletableFuture<Long>>> posted = new CompletableFuture<>();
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
        case "post" -> post(words.get(1), Integer.parseInt(words.get(2)), content(words.get(3)));
        case "await" -> tellOutcomes("posted", posted.join());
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
    tellOutcomes(label, sizes.stream().map(size -> me.send(label, to, content(size))).toList());
}

/** On another thread, since a send waits for room. */
private void post(String to, int count, byte[] data) {
    Thread sender = Thread.ofPlatform().daemon().start(() ->
            posted.complete(Stream.generate(() -> me.send("posted", to, data)).limit(count).toList()));
    while (sender.isAlive() && sender.getState() != Thread.State.WAITING) Thread.yield();
    IO.println("posted");
}

private void tellOutcomes(String label, List<CompletableFuture<Long>> sends) throws IOException {
    for (var accepted : sends) {
        try {
            Client.await(accepted);
        } catch (Refusal refusal) {
            IO.println("failed not_delivered " + refusal.code());
            continue;
        }
        Event outcome = next(event -> event instanceof Event.Delivered it && it.stream().equals(label)
                || event instanceof Event.Failed failed && failed.stream().equals(label));
        if (outcome instanceof Event.Failed failed) {
            labels.values().remove(label);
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
    return (Event.Message) next(Event.Message.class::isInstance);
}

private Event next(Predicate<Event> wanted) throws IOException {
    for (int i = 0; ; i++) {
        if (i == unread.size()) unread.add(me.next());
        if (wanted.test(unread.get(i))) return unread.remove(i);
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
