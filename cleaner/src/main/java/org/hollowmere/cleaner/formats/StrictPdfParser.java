package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Set;
import org.apache.pdfbox.contentstream.PDContentStream;
import org.apache.pdfbox.cos.COSArray;
import org.apache.pdfbox.cos.COSBase;
import org.apache.pdfbox.cos.COSDictionary;
import org.apache.pdfbox.cos.COSName;
import org.apache.pdfbox.cos.COSObjectKey;
import org.apache.pdfbox.cos.COSStream;
import org.apache.pdfbox.io.RandomAccessReadBuffer;
import org.apache.pdfbox.pdfparser.PDFObjectStreamParser;
import org.apache.pdfbox.pdfparser.PDFParser;
import org.apache.pdfbox.pdfparser.PDFStreamParser;
import org.jspecify.annotations.Nullable;

/** PDFBox's parsers of a file, of packed objects and of a page's content, each followed by {@link RepeatedKeys}. */
final class StrictPdfParser extends PDFParser {
    private final RepeatedKeys keys = new RepeatedKeys();
    private final Set<Long> checkedStreams = new HashSet<>();

    StrictPdfParser(byte[] file) throws IOException {
        super(new RandomAccessReadBuffer(file));
    }

    static void checkInlinePictures(PDContentStream content) throws IOException {
        var keys = new RepeatedKeys();
        var parser = new PDFStreamParser(content) {
            @Override
            public @Nullable Object parseNextToken() throws IOException {
                return keys.token(super::parseNextToken);
            }
        };
        while (parser.parseNextToken() != null) {
            // Parsing is the check.
        }
    }

    @Override
    protected COSDictionary parseCOSDictionary(boolean isDirect) throws IOException {
        return keys.dictionary(() -> super.parseCOSDictionary(isDirect));
    }

    @Override
    protected COSName parseCOSName() throws IOException {
        return keys.key(super.parseCOSName());
    }

    @Override
    protected COSBase parseDirObject() throws IOException {
        return keys.value(super::parseDirObject);
    }

    @Override
    protected COSStream parseCOSStream(COSDictionary dictionary) throws IOException {
        COSStream stream = super.parseCOSStream(dictionary);
        COSBase filters = dictionary.getItem(COSName.FILTER);
        if (COSName.JPX_DECODE.equals(filters instanceof COSArray list && list.size() == 1 ? list.get(0) : filters)) {
            try (InputStream picture = stream.createRawInputStream()) {
                if (Jpeg2000.claimsTooMuch(picture.readAllBytes())) throw new HeldBack(Verdict.NOT_DRAWN);
            }
        }
        return stream;
    }

    @Override
    protected COSBase parseObjectStreamObject(long number, COSObjectKey key) throws IOException {
        if (checkedStreams.add(number)
                && document.getObjectFromPool(getObjectKey(number, 0)).getObject() instanceof COSStream packed) {
            new PDFObjectStreamParser(packed, document) {
                @Override
                protected COSDictionary parseCOSDictionary(boolean isDirect) throws IOException {
                    return keys.dictionary(() -> super.parseCOSDictionary(isDirect));
                }

                @Override
                protected COSName parseCOSName() throws IOException {
                    return keys.key(super.parseCOSName());
                }

                @Override
                protected COSBase parseDirObject() throws IOException {
                    return keys.value(super::parseDirObject);
                }
            }.parseAllObjects();
        }
        return super.parseObjectStreamObject(number, key);
    }
}
