package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import org.apache.pdfbox.Loader;
import org.apache.pdfbox.cos.COSArray;
import org.apache.pdfbox.cos.COSBase;
import org.apache.pdfbox.cos.COSDictionary;
import org.apache.pdfbox.cos.COSDocument;
import org.apache.pdfbox.cos.COSName;
import org.apache.pdfbox.cos.COSObjectKey;
import org.apache.pdfbox.cos.COSStream;
import org.apache.pdfbox.cos.COSString;
import org.apache.pdfbox.pdmodel.PDDocument;

/** Checks that a PDF's copy has all the pages, and nothing but their pictures, whatever another version of PDFBox may add. */
final class PdfStructure {
    /** Of the trailer and the tables of objects, of the tree of pages, and of a picture. */
    private static final Set<String> KEYS = Set.of(("Root Size ID Index W N First Type Filter Length"
                    + " Version Pages Kids Count Parent MediaBox Contents Resources XObject"
                    + " Im1 Subtype Width Height BitsPerComponent ColorSpace")
            .split(" "));

    private PdfStructure() {}

    static void check(byte[] copy, int pages) throws IOException {
        try (PDDocument document = Loader.loadPDF(copy)) {
            if (document.getNumberOfPages() != pages) throw HeldBack.differs("pictures");
            COSDocument objects = document.getDocument();
            check(objects.getTrailer(), "");
            for (COSObjectKey key : List.copyOf(objects.getXrefTable().keySet()))
                check(objects.getObjectFromPool(key).getObject(), "obj");
        }
    }

    /** References are not followed, since every object has its turn. The only text is the id, which is the same in every copy. */
    private static void check(COSBase value, String key) throws IOException {
        if (value instanceof COSString && !key.equals("ID")) throw HeldBack.keeps(key);
        if (value instanceof COSArray array) {
            for (COSBase item : array) check(item, key);
        }
        if (value instanceof COSDictionary entries) {
            for (COSName name : entries.keySet()) {
                if (!KEYS.contains(name.getName())) throw HeldBack.keeps(name.getName());
                check(entries.getItem(name), name.getName());
            }
        }
        if (value instanceof COSStream picture && COSName.DCT_DECODE.equals(picture.getFilters())) {
            try (InputStream data = picture.createRawInputStream()) {
                PictureCheck.checkParts(data.readAllBytes(), "jpg");
            }
        }
    }
}
