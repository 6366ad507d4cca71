package org.hollowmere.cleaner.formats;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import org.apache.pdfbox.cos.COSName;
import org.apache.pdfbox.pdmodel.PDDocument;
import org.apache.pdfbox.pdmodel.PDPage;
import org.apache.pdfbox.pdmodel.PDResources;
import org.apache.pdfbox.pdmodel.graphics.color.PDDeviceGray;
import org.apache.pdfbox.pdmodel.graphics.image.PDImageXObject;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Another version of PDFBox, or of the JPEG writer, may add parts that this one does not. */
class PdfStructureTest {
    private final PDDocument copy = new PDDocument();
    private final PDPage page = new PDPage();

    PdfStructureTest() {
        copy.addPage(page);
    }

    @AfterEach
    void close() throws IOException {
        copy.close();
    }

    @Test
    void aMissingPageHoldsTheCopyBack() throws IOException {
        check(1);

        assertThatThrownBy(() -> check(2)).hasMessageContaining("not the same");
    }

    @Test
    void soDoesAnEntryThatIsNotKnown() {
        copy.getDocumentInformation().setProducer("Mira Quill");

        assertThatThrownBy(() -> check(1)).hasMessageContaining("“Info”");
    }

    @Test
    void andTextInOneThatIs() {
        page.getCOSObject().setString(COSName.VERSION, "Mira Quill");

        assertThatThrownBy(() -> check(1)).hasMessageContaining("“Version”");
    }

    @Test
    void andACommentInAPagesPicture() throws IOException {
        var jpeg = new ByteArrayInputStream(HexFormat.of().parseHex("ffd8" + "fffe00044d51" + "ffda"));
        page.setResources(new PDResources());
        page.getResources().add(new PDImageXObject(copy, jpeg, COSName.DCT_DECODE, 1, 1, 8, PDDeviceGray.INSTANCE));

        assertThatThrownBy(() -> check(1)).hasMessageContaining("“fffe”");
    }

    private void check(int pages) throws IOException {
        var bytes = new ByteArrayOutputStream();
        copy.save(bytes);
        PdfStructure.check(bytes.toByteArray(), pages);
    }
}
