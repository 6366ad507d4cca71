package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import javax.imageio.IIOException;
import javax.imageio.ImageReader;
import org.apache.pdfbox.cos.COSDocument;
import org.apache.pdfbox.cos.COSName;
import org.apache.pdfbox.cos.COSObjectKey;
import org.apache.pdfbox.cos.COSStream;
import org.apache.pdfbox.pdmodel.graphics.image.PDImage;

/** A PDF describes a picture's samples, and so do its profile and its JPEG data. Where they disagree, PDFBox draws noise. */
final class PdfPictures {
    private static final Map<String, Integer> COMPONENTS = Map.of("GRAY", 1, "RGB ", 3, "Lab ", 3, "CMYK", 4);
    private static final int PROFILE_SPACE = 16;
    private static final int PROFILE_SIGNATURE = 36;

    private PdfPictures() {}

    /** Viewers ignore a colour profile that has another number of components than the PDF states. PDFBox ignores an empty one. */
    static void emptyUnfitProfiles(COSDocument objects) {
        for (COSObjectKey key : List.copyOf(objects.getXrefTable().keySet())) {
            if (!(objects.getObjectFromPool(key).getObject() instanceof COSStream stream)
                    || !stream.containsKey(COSName.N)
                    || stream.containsKey(COSName.FIRST)) continue;
            try {
                if (!isUnfitProfile(stream)) continue;
                stream.removeItem(COSName.FILTER);
                stream.createRawOutputStream().close();
            } catch (IOException _) {
                // If a page needs it, PDFBox will complain.
            }
        }
    }

    /** Holds the file back if the picture is a JPEG of another shape than the PDF states. */
    static void checkShape(PDImage picture) throws IOException {
        if (!"jpg".equals(picture.getSuffix()) || picture.isStencil()) return;
        ImageReader reader;
        try (InputStream data = picture.createInputStream(List.of("DCTDecode", "DCT"))) {
            reader = Pictures.readerOf(data.readAllBytes(), "jpg");
        }
        try {
            if (reader.getWidth(0) != picture.getWidth() || reader.getHeight(0) > picture.getHeight() + 16)
                throw HeldBack.differs("size");
            if (reader.getRawImageType(0).getNumBands()
                    != picture.getColorSpace().getNumberOfComponents()) throw HeldBack.differs("colours");
        } catch (IIOException _) {
            // PDFBox reads some headers that this reader does not, and complains of those that it cannot.
        } finally {
            reader.dispose();
        }
    }

    private static boolean isUnfitProfile(COSStream stream) throws IOException {
        try (InputStream data = stream.createInputStream()) {
            String header = new String(data.readNBytes(PROFILE_SIGNATURE + 4), ISO_8859_1);
            return header.startsWith("acsp", PROFILE_SIGNATURE)
                    && COMPONENTS.getOrDefault(header.substring(PROFILE_SPACE, PROFILE_SPACE + 4), 0)
                            != stream.getInt(COSName.N);
        }
    }
}
