package org.hollowmere.daemon.sam;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.Timer;
import org.hollowmere.daemon.bytes.I2pKeys;
import org.hollowmere.daemon.bytes.LocalSocket;
import org.hollowmere.daemon.sam.SamError.Result;
import org.jspecify.annotations.Nullable;

/** One client's socket, for as long as it carries commands. They are answered one at a time, in order. */
final class SamConnection implements LocalSocket.Handler {
    static final int MAX_LINE = 8 << 10;
    private static final int MAX_INPUT = MAX_LINE + DatagramSubsession.MAX_PAYLOAD;

    /** A client that writes without a pause must not keep the router's thread. */
    static final int COMMANDS_PER_TURN = 64;

    private static final int READ_STEP = 1_024;

    private final LocalSocket socket;
    private final SamBridge bridge;
    private final SessionCommands sessions;
    private final StreamCommands streams;
    private final Timer nextTurn;
    private @Nullable Version version;
    private boolean answering;
    private boolean reading;
    private boolean over;

    SamConnection(LocalSocket socket, SamBridge bridge) {
        this.socket = socket;
        this.bridge = bridge;
        sessions = new SessionCommands(socket, bridge, this::answerLate);
        streams = new StreamCommands(socket, bridge);
        nextTurn = bridge.ports.reactor().timer(socket::wake);
    }

    static int endOfLine(byte[] input) {
        for (int i = 0; i < Math.min(input.length, MAX_LINE); i++) {
            if (input[i] == '\n') return i;
        }
        return -1;
    }

    static byte[] line(String text) {
        return (text + "\n").getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void onReady() throws IOException {
        reading = true;
        int left = COMMANDS_PER_TURN;
        while (takesCommands(left) && takeCommand()) left--;
        reading = false;
        if (over) return;
        // While it takes no commands, it reads on to see whether the client has gone.
        socket.watchInput(takesCommands(left) || socket.peek(MAX_INPUT).length < MAX_INPUT);
        if (left == 0) nextTurn.after(1);
        else if (isDone()) socket.closeWith(new byte[0]);
    }

    @Override
    public void onClosed() {
        over = true;
        sessions.close();
        streams.close();
    }

    /** A client may shut its output and still wait for replies, or for a name. One that waits for a session has given up. */
    private boolean isDone() {
        return socket.hasInputEnded() && socket.backlog() == 0 && (!answering || sessions.isInUse());
    }

    private boolean takesCommands(int left) {
        return left > 0 && !over && !answering && !socket.isBackedUp();
    }

    /** In short steps, since a stream's first bytes may follow, and would be charged to the budget that all sockets share. */
    private byte[] peekLine() throws IOException {
        byte[] input = socket.peek(READ_STEP);
        for (int had = 0; had < input.length && input.length < MAX_LINE && endOfLine(input) < 0; ) {
            had = input.length;
            input = socket.peek(had + READ_STEP);
        }
        return input;
    }

    /** False if no whole command has come yet. */
    private boolean takeCommand() throws IOException {
        byte[] input = peekLine();
        int newline = endOfLine(input);
        if (newline < 0) {
            if (input.length >= MAX_LINE) socket.reset();
            return false;
        }
        String text = new String(input, 0, newline, StandardCharsets.UTF_8).strip();
        var command = new Command(text);
        if (version != null
                && (command.verb().equals("DATAGRAM SEND") || command.verb().equals("RAW SEND"))) {
            return takeDatagram(command, newline + 1);
        }
        socket.skip(newline + 1);
        if (version == null) hello(command);
        else if (!text.isEmpty()) execute(command, text, version);
        return true;
    }

    /** Anything else ends the connection, so a web page cannot smuggle commands in behind an HTTP request. */
    private void hello(Command command) {
        try {
            if (!command.verb().equals("HELLO VERSION")) throw new SamError("begin with HELLO VERSION");
            version = Version.agree(command);
            socket.send(line("HELLO REPLY RESULT=OK VERSION=3." + version.minor()));
        } catch (SamError error) {
            socket.closeWith(line("HELLO REPLY " + error.fields()));
        }
    }

    private void execute(Command command, String text, Version agreed) {
        String topic = command.word(0).toUpperCase(Locale.ROOT);
        try {
            switch (topic) {
                case "PING" ->
                    socket.send(line("PONG" + text.substring(command.word(0).length())));
                case "PONG" -> {}
                case "QUIT", "STOP", "EXIT" -> socket.closeWith(new byte[0]);
                case "DEST" -> generate(command);
                case "NAMING" -> lookUp(command);
                case "SESSION" -> answering = sessions.execute(command, agreed);
                case "STREAM" -> {
                    if (sessions.current() != null) throw new SamError("a stream needs a connection of its own");
                    if (streams.execute(command, agreed)) over = true;
                }
                default -> socket.send(line("SESSION STATUS " + new SamError("unknown command").fields()));
            }
        } catch (SamError error) {
            boolean replies = topic.equals("DEST") || topic.equals("NAMING");
            socket.send(line(topic + (replies ? " REPLY " : " STATUS ") + error.fields()));
        }
    }

    /** SIGNATURE_TYPE is not looked at: there is one cipher suite, and the keys say which. */
    private void generate(Command command) throws SamError {
        if (!command.verb().equals("DEST GENERATE")) throw new SamError("unknown command");
        Seed keys = bridge.byteDestinations.newKeys();
        socket.send(line("DEST REPLY PUB=" + I2pKeys.revealDestination(keys.address(bridge.crypto)) + " PRIV="
                + I2pKeys.revealPrivateKey(keys, bridge.crypto)));
    }

    private void lookUp(Command command) throws SamError {
        if (!command.verb().equals("NAMING LOOKUP")) throw new SamError("unknown command");
        String name = command.required("NAME");
        String echo = " NAME=" + name.replaceAll("\\s", "_");
        Consumer<Address> found =
                address -> answerLate("NAMING REPLY RESULT=OK" + echo + " VALUE=" + I2pKeys.revealDestination(address));
        Consumer<Reason> failed = reason -> answerLate(
                switch (reason) {
                    case BAD_ADDRESS -> "NAMING REPLY RESULT=" + Result.INVALID_KEY + echo;
                    case NOT_FOUND -> "NAMING REPLY RESULT=" + Result.KEY_NOT_FOUND + echo;
                    // SAM has no result for a lookup that did not end, and a client may remember a name as unknown.
                    default -> "NAMING REPLY " + new SamError(reason.code()).fields() + echo;
                });
        SamSession session = sessions.current();
        answering = true;
        if (session == null) bridge.names.find(name, found, failed);
        else if (name.equals("ME")) found.accept(session.address());
        else Names.find(name, session.byteDestination(), found, failed);
    }

    /** After a bad SIZE there is no telling where the next command starts. */
    private boolean takeDatagram(Command command, int start) throws IOException {
        try {
            command.required("SIZE");
            int end = start + command.number("SIZE", 0, DatagramSubsession.MAX_PAYLOAD);
            byte[] input = socket.peek(end);
            if (input.length < end) return false;
            socket.skip(end);
            sessions.datagrams(command)
                    .send(command.required("DESTINATION"), command, Arrays.copyOfRange(input, start, end));
        } catch (SamError error) {
            socket.closeWith(line("SESSION STATUS " + error.fields()));
        }
        return true;
    }

    private void answerLate(String reply) {
        if (over) return;
        socket.send(line(reply));
        answering = false;
        if (!reading) socket.wake();
    }
}
