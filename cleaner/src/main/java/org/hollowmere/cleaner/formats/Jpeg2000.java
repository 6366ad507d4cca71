package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.jaiimageio.jpeg2000.impl.J2KImageReader;
import com.github.jaiimageio.jpeg2000.impl.J2KImageReaderSpi;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.imageio.ImageReadParam;
import javax.imageio.ImageReader;
import javax.imageio.spi.IIORegistry;
import javax.imageio.spi.ImageReaderSpi;
import org.jspecify.annotations.Nullable;

/**
 * Guards the decoder of JPEG 2000. It makes tables for every tile that the header claims (ITU-T T.800, A.5.1), and a damaged
 * packet's header can keep it in a loop for ever.
 */
final class Jpeg2000 {
    private static final String BOX = "jp2c";

    /** The markers SOC and SIZ. */
    private static final String START = "\u00ffO\u00ffQ";

    private static final int MAX_TILES = 65_535;
    private static final int MIN_TILE_BYTES = 14;

    /** Some thirty times what a sound picture takes. A busy machine does not count against it, as it would by the clock. */
    private static final long CPU_NANOS_A_PIXEL = 30_000;

    private static final Duration LEAST_CPU = Duration.ofSeconds(3);

    private static final ImageReaderSpi GUARDED = new J2KImageReaderSpi() {
        @Override
        public ImageReader createReaderInstance(@Nullable Object extension) {
            return new J2KImageReader(this) {
                @Override
                public BufferedImage read(int index, @Nullable ImageReadParam parameters) throws IOException {
                    return withinBudget((long) getWidth(index) * getHeight(index), () -> super.read(index, parameters));
                }
            };
        }
    };

    /** PDFBox tries a picture several times, and each try would leave another thread in that loop. */
    private static volatile boolean isStuck;

    private Jpeg2000() {}

    static ImageReader reader() throws IOException {
        return GUARDED.createReaderInstance();
    }

    /** For PDFBox, which finds its decoders by name. */
    static synchronized void replaceRegisteredReader() {
        IIORegistry registry = IIORegistry.getDefaultInstance();
        J2KImageReaderSpi unguarded = registry.getServiceProviderByClass(J2KImageReaderSpi.class);
        if (unguarded == null) return;
        registry.deregisterServiceProvider(unguarded);
        registry.registerServiceProvider(GUARDED);
    }

    /** Whether the file is too short for the tiles that it claims. Each has its markers, and a packet for each component. */
    static boolean claimsTooMuch(byte[] file) {
        // A PDF may have the stream without a box around it.
        int start = (BOX + new String(file, ISO_8859_1)).indexOf(BOX + START);
        if (start < 0) return false;
        ByteBuffer sizes = ByteBuffer.wrap(file).position(start + 8).slice();
        double tiles = tilesAlong(sizes, 0) * tilesAlong(sizes, 4);
        return tiles > MAX_TILES || tiles * (MIN_TILE_BYTES + sizes.getChar(32)) > file.length;
    }

    private static double tilesAlong(ByteBuffer sizes, int side) {
        double extent = Integer.toUnsignedLong(sizes.getInt(side) - sizes.getInt(side + 24));
        return Math.ceil(extent / Math.max(1, sizes.getInt(side + 16)));
    }

    /** Nothing can stop the decoder's thread, but this process ends once it has answered. */
    private static BufferedImage withinBudget(long pixels, Callable<BufferedImage> decoding) throws IOException {
        if (isStuck) throw new HeldBack(Verdict.NOT_CLEANED);
        long budgetNanos = LEAST_CPU.toNanos() + Math.min(pixels, Integer.MAX_VALUE) * CPU_NANOS_A_PIXEL;
        var task = new FutureTask<>(decoding);
        long thread = Thread.ofPlatform().daemon().start(task).threadId();
        try {
            while (true) {
                try {
                    return task.get(100, TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    if (ManagementFactory.getThreadMXBean().getThreadCpuTime(thread) > budgetNanos) isStuck = true;
                    if (isStuck) throw new HeldBack(Verdict.NOT_CLEANED);
                }
            }
        } catch (InterruptedException | ExecutionException e) {
            if (e.getCause() instanceof OutOfMemoryError full) throw full;
            throw new IOException("the picture cannot be decoded", e);
        }
    }
}
