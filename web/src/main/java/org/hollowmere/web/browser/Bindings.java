package org.hollowmere.web.browser;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.core.crypto.Primitives;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.node.Machine;
import org.hollowmere.node.bridge.WebSockets;
import org.hollowmere.node.network.Mirror;
import org.hollowmere.text.Language;
import org.hollowmere.text.Text;
import org.hollowmere.text.UserLocale;
import org.hollowmere.web.compiler.Backport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;
import org.teavm.jso.JSBody;

/** Every method of the other modules that the page replaces. All else is compiled from the classes that the program runs. */
public final class Bindings {
    private static final double MILLIS_A_DAY = 86_400_000;

    /** A tab has one user. */
    private static Language language = Language.EN;

    private Bindings() {}

    @Backport(value = Primitives.class, name = "linked")
    public static Primitives primitives() {
        return WasmPrimitives.INSTANCE;
    }

    @Backport(value = Machine.class, name = "linked")
    public static Machine machine() {
        return new TabMachine();
    }

    @Backport(value = WebSockets.class, name = "linked")
    public static WebSockets webSockets() {
        return new TabWebSockets();
    }

    @Backport(Language.class)
    public static Language current() {
        return language;
    }

    @Backport(Language.class)
    public static void use(Language chosen) {
        language = chosen;
    }

    /** A page is told its user's languages with each request. */
    @Backport(value = UserLocale.class, name = "language")
    public static Locale noUsersLanguage() {
        return Locale.ROOT;
    }

    @Backport(value = UserLocale.class, name = "<clinit>")
    public static void readNoLocale() {}

    /** A page keeps no log. */
    @Backport(LoggerFactory.class)
    public static Logger getLogger(String name) {
        return NOPLogger.NOP_LOGGER;
    }

    @Backport(value = LoggerFactory.class, name = "<clinit>")
    public static void findNoLoggers() {}

    /** A tab always uses a bridge, and whoever does is never offered a mirror. */
    @Backport
    @SuppressWarnings("DoNotCallSuggester") // No Java calls it by this name.
    public static byte[] fetch(Mirror mirror, Duration timeout) throws IOException {
        throw new IOException("a web page can reach only bridges");
    }

    /** The browser names the files that it saves. */
    @Backport(FileNames.class)
    public static String storable(String name) {
        return name;
    }

    /** The browser has every language's calendar, which would otherwise be in the page. */
    @Backport(Text.class)
    public static String day(int day) {
        return formatDay(Text.of("language"), day * MILLIS_A_DAY);
    }

    @Backport(Text.class)
    public static String time(long unixSeconds) {
        return formatTime(Text.of("language"), unixSeconds * 1000.0);
    }

    @Backport(Bytes.class)
    public static int i32(byte[] bytes, int at) {
        return Bytes.u16(bytes, at) << 16 | Bytes.u16(bytes, at + 2);
    }

    @Backport(Bytes.class)
    public static long i64(byte[] bytes, int at) {
        return (long) i32(bytes, at) << 32 | (i32(bytes, at + 4) & 0xffffffffL);
    }

    @Backport(Bytes.class)
    public static void putI32(byte[] bytes, int at, int value) {
        Bytes.putU16(bytes, at, value >>> 16);
        Bytes.putU16(bytes, at + 2, value);
    }

    @Backport(Bytes.class)
    public static void putI64(byte[] bytes, int at, long value) {
        putI32(bytes, at, (int) (value >>> 32));
        putI32(bytes, at + 4, (int) value);
    }

    @JSBody(
            params = {"language", "millis"},
            script = "return new Date(millis).toLocaleDateString(language, { dateStyle: 'long', timeZone: 'UTC' });")
    private static native String formatDay(String language, double millis);

    @JSBody(
            params = {"language", "millis"},
            script = "return new Date(millis).toLocaleString(language, { dateStyle: 'medium', timeStyle: 'short' });")
    private static native String formatTime(String language, double millis);
}
