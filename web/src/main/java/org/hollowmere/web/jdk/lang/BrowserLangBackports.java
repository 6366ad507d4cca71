package org.hollowmere.web.jdk.lang;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.hollowmere.web.browser.Resources;
import org.hollowmere.web.compiler.Backport;
import org.jspecify.annotations.Nullable;

/** Methods of threads, classes, streams of bytes and durations. */
public final class BrowserLangBackports {
    private BrowserLangBackports() {}

    @Backport(Thread.class)
    public static BrowserThread$Builder$OfPlatform ofPlatform() {
        return new BrowserThread$Builder$OfPlatform() {};
    }

    @Backport(Thread.class)
    public static Thread startVirtualThread(Runnable work) {
        return ofPlatform().start(work);
    }

    @Backport(Thread.class)
    public static void sleep(Duration duration) throws InterruptedException {
        if (Thread.interrupted()) throw new InterruptedException();
        Thread.sleep(duration.toMillis());
    }

    @Backport
    public static String getPackageName(Class<?> type) {
        return type.getName().substring(0, Math.max(0, type.getName().lastIndexOf('.')));
    }

    /** TeaVM's own keeps resources in base64, which compresses badly. */
    @Backport
    public static @Nullable InputStream getResourceAsStream(Class<?> type, String name) {
        String folder = getPackageName(type).replace('.', '/') + "/";
        String text = Resources.text(name.startsWith("/") ? name.substring(1) : folder + name);
        return text == null ? null : new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    }

    /** TeaVM's own never returns if the stream has more. */
    @Backport
    public static int readNBytes(InputStream in, byte[] bytes, int offset, int length) throws IOException {
        int done = 0;
        while (done < length) {
            int count = in.read(bytes, offset + done, length - done);
            if (count < 0) break;
            done += count;
        }
        return done;
    }

    @Backport
    public static boolean isPositive(Duration duration) {
        return !duration.isNegative() && !duration.isZero();
    }

    @Backport
    @SuppressWarnings("JavaDurationGetSecondsToToSeconds") // This is that method.
    public static long toSeconds(Duration duration) {
        return duration.getSeconds();
    }

    @Backport
    public static int toSecondsPart(Duration duration) {
        return (int) (toSeconds(duration) % 60);
    }
}
