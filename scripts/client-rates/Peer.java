import org.hollowmere.client.Client;
import org.hollowmere.client.Event;

/// As peer.py, without its first argument.

void main(String[] arguments) throws Exception {
    int count = Integer.parseInt(arguments[1]);
    var content = ByteBuffer.allocate(Integer.parseInt(arguments[2]));
    int inFlight = Math.clamp(1_000_000 / (content.capacity() + Client.BYTES_PER_MESSAGE), 2, 2000);
    String to = arguments.length > 3 ? arguments[3] : null;
    Client me = Client.connect(Path.of(arguments[0]));
    if (to == null) IO.println(me.open("rates-" + ProcessHandle.current().pid()));
    else me.openThrowaway();

    long began = System.nanoTime();
    Duration before = cpu();
    for (int sent = 0, done = 0; done < count; ) {
        while (to != null && sent < Math.min(count, done + inFlight)) me.send("s", to, content.putInt(0, sent++).array());
        switch (me.next()) {
            case Event.Delivered _ -> done++;
            case Event.Message it -> {
                if (!Arrays.equals(it.data(), content.putInt(0, done++).array())) throw new IOException("a wrong message");
                me.ack(it);
            }
            case Event.Published _ -> {}
            case Event other -> throw new IOException("unexpected: " + other);
        }
    }
    IO.println((System.nanoTime() - began) / 1e9 + " " + cpu().minus(before).toNanos() / 1e9);
    Thread.sleep(60_000);
}

Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
}
