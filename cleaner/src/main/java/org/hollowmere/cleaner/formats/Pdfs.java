package org.hollowmere.cleaner.formats;

import static java.util.Objects.requireNonNull;

import java.awt.image.BufferedImage;
import java.awt.image.DataBufferInt;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import org.apache.pdfbox.cos.COSName;
import org.apache.pdfbox.pdmodel.PDDocument;
import org.apache.pdfbox.pdmodel.PDPage;
import org.apache.pdfbox.pdmodel.PDPageContentStream;
import org.apache.pdfbox.pdmodel.common.PDRectangle;
import org.apache.pdfbox.pdmodel.encryption.InvalidPasswordException;
import org.apache.pdfbox.pdmodel.graphics.color.PDDeviceGray;
import org.apache.pdfbox.pdmodel.graphics.color.PDDeviceRGB;
import org.apache.pdfbox.pdmodel.graphics.image.PDImageXObject;
import org.apache.pdfbox.text.PDFTextStripper;

/** Cleans a PDF by drawing its pages as a screen shows them, on white, and making a new one of those pictures. */
final class Pdfs {
    private static final int MAX_PAGES = 5_000;
    private static final int MAX_THREADS = 4;
    private static final float JPEG_QUALITY = 0.85f;

    /** A page that takes more bits for each pixel than this without loss is a photograph or a scan, and not print. */
    private static final double MAX_LOSSLESS_BITS = 1;

    private record Page(PDRectangle size, int width, int height, boolean grey, COSName filter, byte[] encoded) {}

    private Pdfs() {}

    static Copy clean(byte[] file, Cleaning cleaning) throws IOException {
        cleaning.note("file_pdf");
        Jpeg2000.replaceRegisteredReader();
        try (var complaints = new PdfComplaints();
                PDDocument document = open(file)) {
            int count = document.getNumberOfPages();
            if (count > MAX_PAGES) throw new HeldBack(Verdict.TOO_LARGE);
            if (count <= 0) throw new HeldBack(Verdict.NOT_CLEANED);
            PdfInspection.inspect(document, cleaning);
            var letters = new ConcurrentLinkedQueue<String>();
            Page[] pages = drawAll(file, count, letters::add);
            complaints.check();
            byte[] copy = assemble(pages);
            PdfStructure.check(copy, count);
            letters.forEach(cleaning::searchLater);
            // That lacks the spaces that a page leaves without drawing any.
            cleaning.searchLater(new PDFTextStripper().getText(document));
            return Copy.of("pdf", copy);
        }
    }

    private static PDDocument open(byte[] file) throws IOException {
        SubstituteFonts.install();
        try {
            return new StrictPdfParser(file).parse();
        } catch (InvalidPasswordException _) {
            throw new HeldBack(Verdict.LOCKED);
        }
    }

    /** A document is for one thread, so each opens its own. */
    private static Page[] drawAll(byte[] file, int count, Consumer<String> onLetters) {
        var pages = new Page[count];
        var next = new AtomicInteger();
        Callable<Boolean> work = () -> {
            try (PDDocument document = open(file)) {
                var renderer = new StrictRenderer(document);
                for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
                    BufferedImage image = renderer.draw(i);
                    pages[i] = encode(image, renderer.hasTones(), StrictRenderer.shownSize(document.getPage(i)));
                }
                onLetters.accept(renderer.letters());
                return true;
            } finally {
                next.set(count);
            }
        };
        int threads = Math.min(count, Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()));
        try (var pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, work))) done.get();
            return pages;
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            throw cause instanceof HeldBack || cause instanceof OutOfMemoryError
                    ? HeldBack.by(cause)
                    : new HeldBack(Verdict.NOT_DRAWN);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Page encode(BufferedImage image, boolean hasTones, PDRectangle size) throws IOException {
        int[] pixels = ((DataBufferInt) image.getRaster().getDataBuffer()).getData();
        boolean grey = Arrays.stream(pixels).allMatch(pixel -> (pixel >> 8 & 0xffff) == (pixel & 0xffff));
        byte[] samples = new byte[pixels.length * (grey ? 1 : 3)];
        for (int i = 0, at = 0; i < pixels.length; i++) {
            if (!grey) {
                samples[at++] = (byte) (pixels[i] >> 16);
                samples[at++] = (byte) (pixels[i] >> 8);
            }
            samples[at++] = (byte) pixels[i];
        }
        // The edges of letters look the same with 16 levels, and take much less room.
        for (int i = 0; !hasTones && i < samples.length; i++) samples[i] = (byte) (((samples[i] & 0xff) + 8) / 17 * 17);
        int width = image.getWidth();
        int height = image.getHeight();
        Optional<byte[]> lossless = deflate(samples, (int) (pixels.length * MAX_LOSSLESS_BITS / 8) + 1024);
        if (lossless.isPresent()) return new Page(size, width, height, grey, COSName.FLATE_DECODE, lossless.get());
        BufferedImage plain = image;
        if (grey) {
            plain = new BufferedImage(width, height, BufferedImage.TYPE_BYTE_GRAY);
            plain.getRaster().setDataElements(0, 0, width, height, samples);
        }
        return new Page(size, width, height, grey, COSName.DCT_DECODE, Pictures.jpeg(plain, JPEG_QUALITY));
    }

    /** Nothing, as soon as it is clear that it does not fit. */
    private static Optional<byte[]> deflate(byte[] samples, int room) throws IOException {
        var deflater = new Deflater(6);
        try (Closeable _ = deflater::end) {
            deflater.setInput(samples);
            deflater.finish();
            byte[] packed = new byte[room];
            int length = 0;
            while (!deflater.finished() && length < room) length += deflater.deflate(packed, length, room - length);
            return deflater.finished() ? Optional.of(Arrays.copyOf(packed, length)) : Optional.empty();
        }
    }

    private static byte[] assemble(Page[] pages) throws IOException {
        try (var copy = new PDDocument()) {
            // Otherwise its id is made from the time.
            copy.setDocumentId(0L);
            for (Page page : pages) {
                var sheet = new PDPage(page.size);
                copy.addPage(sheet);
                var picture = new PDImageXObject(
                        copy,
                        new ByteArrayInputStream(page.encoded),
                        page.filter,
                        page.width,
                        page.height,
                        8,
                        page.grey ? PDDeviceGray.INSTANCE : PDDeviceRGB.INSTANCE);
                try (var content = new PDPageContentStream(copy, sheet)) {
                    content.drawImage(picture, 0, 0, page.size.getWidth(), page.size.getHeight());
                }
            }
            var bytes = new ByteArrayOutputStream();
            copy.save(bytes);
            return bytes.toByteArray();
        }
    }
}
