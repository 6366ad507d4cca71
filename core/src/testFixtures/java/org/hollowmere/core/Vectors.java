package org.hollowmere.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Builds one file of {@code docs/protocol/vectors/} and compares it with the published one. Each method lists a value
 * and returns it, so the inputs in the file are those that the code was given. The folder's README says how to
 * regenerate the files.
 */
public final class Vectors {
    /** The network time of all vectors, in Unix milliseconds. */
    public static final long NOW = 1_800_000_000_000L;

    private final Crypto crypto = new SodiumCrypto();
    private final ArrayDeque<byte[]> draws = new ArrayDeque<>();
    private final Environment env = new Environment(crypto, new ScriptedRandom(), new Timers(0), new StoppedClock());
    private final StringBuilder text = new StringBuilder("# Test vectors. README.md describes the format.\n");
    private final String file;

    public Vectors(String name) {
        file = name + ".txt";
    }

    /** Its generator returns the values that were given to {@link #willDraw}, in order. */
    public Environment env() {
        return env;
    }

    public void section(String comment) {
        text.append('\n');
        comment.lines().forEach(line -> text.append("# ").append(line).append('\n'));
    }

    public String text(String name, String value) {
        text.append(name).append(" = ").append(value).append('\n');
        return value;
    }

    public int number(String name, int value) {
        text(name, Integer.toString(value));
        return value;
    }

    public long number(String name, long value) {
        text(name, Long.toString(value));
        return value;
    }

    /** Returns a copy, since readers decrypt in place. */
    public byte[] hex(String name, byte[] bytes) {
        text(name, HexFormat.of().formatHex(bytes));
        return bytes.clone();
    }

    /** Lists an id, a tag or a position as it is on the wire. */
    public long hex(String name, long value) {
        hex(name, Bytes.of(value));
        return value;
    }

    public byte[] hex(String name, UnaryOperator<WireWriter> writer) {
        return hex(name, writer.apply(new WireWriter()).toBytes());
    }

    /** The bytes that were listed earlier under this name. */
    public byte[] listed(String name) {
        String prefix = name + " = ";
        String line = text.toString()
                .lines()
                .filter(each -> each.startsWith(prefix))
                .findFirst()
                .orElseThrow();
        return HexFormat.of().parseHex(line.substring(prefix.length()));
    }

    /** Arbitrary bytes that depend only on the name, so that adding a vector changes no other. */
    public byte[] input(String name, int length) {
        byte[] bytes = new byte[length];
        crypto.xorKeystream(crypto.hash(Bytes.ascii(name)), 0, bytes, 0, length);
        return hex(name, bytes);
    }

    public long id(String name) {
        return Bytes.i64(input(name, Long.BYTES), 0);
    }

    /** Lists an input that the code will take from its random generator. */
    public byte[] willDraw(String name, int length) {
        byte[] bytes = input(name, length);
        draws.add(bytes.clone());
        return bytes;
    }

    public Seed seed(String owner) {
        return new Seed(input(owner + " seed", Id.SIZE));
    }

    /** The contact, with a 0-RTT key, of a router at 192.0.2.{@code host}, port 7000. */
    public Contact contact(String owner, Seed seed, int host) {
        var contact = new Contact(
                new RouterId(seed.address(crypto).reveal()),
                Endpoint.ipv4(0xc000_0200 + host, 7000),
                new ZeroRttKey(crypto.agreementPublic(input(owner + " 0-RTT secret", Crypto.KEY))));
        hex(owner + " contact", contact::write);
        return contact;
    }

    /** A lease that expires nine minutes after {@link #NOW}. */
    public Lease lease() {
        return new Lease(contact("gateway", seed("gateway"), 9), id("lease id"), number("lease expiry", NOW + 540_000));
    }

    /** A link that lists the frame that it is given, under this name. */
    public Link link(String name) {
        InvocationHandler recorder = (_, method, arguments) -> switch (method.getName()) {
            case "queued" -> 0;
            case "hasRoom", "hasRoomBelow", "hasRoomForHint", "hasRoomForAnswer" -> true;
            case "send", "signal" -> {
                byte[] frame = (byte[]) arguments[0];
                if (arguments.length > 2 && arguments[1] instanceof Integer at) {
                    frame = Arrays.copyOfRange(frame, at, at + (int) arguments[2]);
                }
                hex(name, frame);
                yield true;
            }
            default -> throw new UnsupportedOperationException(method.getName());
        };
        return (Link) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Link.class}, recorder);
    }

    public static void assertSameFields(@Nullable Object read, Object written) {
        assertThat(read).usingRecursiveComparison().withStrictTypeChecking().isEqualTo(written);
    }

    public void assertPublished() throws IOException {
        assertThat(draws).as("listed as random, but never drawn").isEmpty();
        Path computed = Files.createDirectories(Path.of("target/vectors")).resolve(file);
        Files.writeString(computed, text);
        assertThat(Path.of("../docs/protocol/vectors", file))
                .as("after a deliberate change, publish core/%s", computed)
                .hasSameTextualContentAs(computed);
    }

    private final class ScriptedRandom implements RandomGenerator {
        @Override
        public void nextBytes(byte[] bytes) {
            byte[] next = draws.remove();
            assertThat(next).hasSameSizeAs(bytes);
            System.arraycopy(next, 0, bytes, 0, bytes.length);
        }

        /** Timer jitter and the salts of hash tables never reach the wire, so they are not listed, and are 0. */
        @Override
        public long nextLong() {
            return !draws.isEmpty() && draws.element().length == Long.BYTES ? Bytes.i64(draws.remove(), 0) : 0;
        }
    }

    private record StoppedClock() implements NetworkTime {
        @Override
        public boolean isSynchronised() {
            return true;
        }

        @Override
        public long now() {
            return NOW;
        }
    }
}
