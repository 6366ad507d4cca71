package org.hollowmere.cleaner.formats;

import java.awt.BasicStroke;
import java.awt.Color;
import java.awt.Graphics2D;
import java.awt.Paint;
import java.awt.geom.AffineTransform;
import java.awt.geom.Rectangle2D;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.pdfbox.cos.COSArray;
import org.apache.pdfbox.cos.COSBase;
import org.apache.pdfbox.cos.COSDictionary;
import org.apache.pdfbox.cos.COSDocument;
import org.apache.pdfbox.cos.COSName;
import org.apache.pdfbox.cos.COSNumber;
import org.apache.pdfbox.cos.COSObjectKey;
import org.apache.pdfbox.cos.COSStream;
import org.apache.pdfbox.cos.COSString;
import org.apache.pdfbox.pdmodel.PDDocument;
import org.apache.pdfbox.pdmodel.PDPage;
import org.apache.pdfbox.pdmodel.common.PDRectangle;
import org.apache.pdfbox.pdmodel.font.PDFont;
import org.apache.pdfbox.pdmodel.font.PDType3CharProc;
import org.apache.pdfbox.pdmodel.font.PDType3Font;
import org.apache.pdfbox.pdmodel.font.PDVectorFont;
import org.apache.pdfbox.pdmodel.graphics.color.PDColor;
import org.apache.pdfbox.pdmodel.graphics.form.PDFormXObject;
import org.apache.pdfbox.pdmodel.graphics.image.PDImage;
import org.apache.pdfbox.pdmodel.graphics.image.PDInlineImage;
import org.apache.pdfbox.pdmodel.graphics.state.RenderingMode;
import org.apache.pdfbox.pdmodel.interactive.annotation.PDAnnotation;
import org.apache.pdfbox.pdmodel.interactive.annotation.PDAnnotationLink;
import org.apache.pdfbox.pdmodel.interactive.annotation.PDAnnotationWidget;
import org.apache.pdfbox.pdmodel.interactive.form.PDAcroForm;
import org.apache.pdfbox.pdmodel.interactive.form.PDField;
import org.apache.pdfbox.pdmodel.interactive.form.PDTextField;
import org.apache.pdfbox.pdmodel.interactive.form.PDVariableText;
import org.apache.pdfbox.rendering.ImageType;
import org.apache.pdfbox.rendering.PDFRenderer;
import org.apache.pdfbox.rendering.PageDrawer;
import org.apache.pdfbox.rendering.PageDrawerParameters;
import org.apache.pdfbox.rendering.RenderDestination;
import org.apache.pdfbox.util.Matrix;
import org.apache.pdfbox.util.Vector;
import org.jspecify.annotations.Nullable;

/** Draws the pages of a PDF, finely enough to read, and fails where PDFBox would leave out a letter or a mark. */
final class StrictRenderer extends PDFRenderer {
    /** A page is not drawn again for less than this gain. */
    private static final double CLOSE_ENOUGH = 1.05;

    private static final int PUSH_BUTTON = 1 << 16;
    private static final int MAX_FIELD_DEPTH = 100;

    private final SubstituteFonts substitutes = new SubstituteFonts();
    private final Map<PDFont, BitSet> checked = new HashMap<>();
    private final Set<COSBase> parsed = new HashSet<>();

    /** Of the page that is being drawn. */
    private PageScale scale = new PageScale(PDRectangle.A4);

    private AffineTransform toPixels = new AffineTransform();
    private boolean isFirstDrawing;
    private final StringBuilder letters = new StringBuilder();
    private boolean hasTones;

    StrictRenderer(PDDocument document) throws IOException {
        super(document);
        PdfPictures.emptyUnfitProfiles(document.getDocument());
        fillForm(document.getDocumentCatalog().getAcroForm(null));
    }

    static PDRectangle shownSize(PDPage page) {
        PDRectangle box = page.getCropBox();
        return page.getRotation() % 180 == 0
                ? new PDRectangle(box.getWidth(), box.getHeight())
                : new PDRectangle(box.getHeight(), box.getWidth());
    }

    BufferedImage draw(int index) throws IOException {
        PDPage page = document.getPage(index);
        scale = new PageScale(page.getCropBox());
        hasTones = false;
        isFirstDrawing = true;
        double first = scale.guess(pixelsOfLargestPicture(page));
        BufferedImage image = renderImage(index, (float) first, ImageType.RGB, RenderDestination.VIEW);
        isFirstDrawing = false;
        double needed = scale.needed(image, toPixels, index);
        return needed <= first * CLOSE_ENOUGH
                ? image
                : renderImage(index, (float) needed, ImageType.RGB, RenderDestination.VIEW);
    }

    /** Whether the page that was drawn last has a picture or a gradient, and not only letters, lines and flat colours. */
    boolean hasTones() {
        return hasTones;
    }

    @Override
    protected PageDrawer createPageDrawer(PageDrawerParameters parameters) throws IOException {
        return new Drawer(parameters);
    }

    /** One may also be in a form, a pattern or an appearance, and each of those has a bounding box. */
    private void checkInlinePictures(PDPage page) throws IOException {
        if (parsed.add(page.getCOSObject())) StrictPdfParser.checkInlinePictures(page);
        COSDocument objects = document.getDocument();
        if (!parsed.add(objects)) return;
        for (COSObjectKey key : List.copyOf(objects.getXrefTable().keySet())) {
            if (objects.getObjectFromPool(key).getObject() instanceof COSStream form
                    && form.containsKey(COSName.BBOX)) {
                StrictPdfParser.checkInlinePictures(new PDFormXObject(form));
            }
        }
    }

    private static double pixelsOfLargestPicture(PDPage page) {
        double pixels = 0;
        if (page.getResources() != null
                && page.getResources().getCOSObject().getDictionaryObject(COSName.XOBJECT)
                        instanceof COSDictionary objects) {
            for (COSName name : objects.keySet()) {
                if (!(objects.getDictionaryObject(name) instanceof COSStream picture)) continue;
                pixels =
                        Math.max(pixels, (double) picture.getInt(COSName.WIDTH, 0) * picture.getInt(COSName.HEIGHT, 0));
            }
        }
        return pixels;
    }

    /** A field may hold a value that it leaves to the viewer to draw. */
    private static void fillForm(@Nullable PDAcroForm form) throws IOException {
        if (form == null) return;
        for (PDField field : form.getFieldTree()) {
            if (!(field instanceof PDVariableText) || field.getValueAsString().matches("|\\[]")) continue;
            boolean drawn = field.getWidgets().stream().allMatch(widget -> widget.getNormalAppearanceStream() != null);
            if (drawn && !form.getNeedAppearances()) continue;
            if (field instanceof PDTextField text && text.isPassword())
                field.getCOSObject()
                        .setString(COSName.V, "*".repeat(text.getValue().length()));
            try {
                form.refreshAppearances(List.of(field));
            } catch (IOException | IllegalArgumentException _) {
                throw new HeldBack(Verdict.LETTERS_MISSING);
            }
        }
    }

    /** All that it has drawn, in that order: also in forms' fields, and where text is turned or spaced out. */
    String letters() {
        return letters.toString();
    }

    private final class Drawer extends PageDrawer {
        private boolean isInLetter;
        private int patternsInForms;

        Drawer(PageDrawerParameters parameters) throws IOException {
            super(parameters);
        }

        @Override
        public void drawImage(PDImage picture) throws IOException {
            hasTones = true;
            if (picture instanceof PDInlineImage) checkInlinePictures(getPage());
            super.drawImage(picture);
            if (!isFirstDrawing || isInLetter) return;
            PdfPictures.checkShape(picture);
            scale.addPicture(picture, getGraphicsState().getCurrentTransformationMatrix());
        }

        @Override
        public void processPage(PDPage page) throws IOException {
            toPixels = getGraphics().getTransform();
            super.processPage(page);
        }

        /**
         * A tiling pattern is drawn during this call. If that is in a form, PDFBox gives a gradient under a soft mask
         * its last colour throughout, and does not complain.
         */
        @Override
        protected Paint getPaint(PDColor colour) throws IOException {
            if (!colour.isPattern()) return super.getPaint(colour);
            if (patternsInForms > 0 && getGraphicsState().getSoftMask() != null) throw new HeldBack(Verdict.NOT_DRAWN);
            int added = getLevel() > 0 ? 1 : 0;
            patternsInForms += added;
            Paint paint = super.getPaint(colour);
            patternsInForms -= added;
            return paint;
        }

        @Override
        public void fillPath(int windingRule) throws IOException {
            if (isFirstDrawing && !isInLetter) scale.addPath(getLinePath(), true);
            super.fillPath(windingRule);
        }

        @Override
        public void strokePath() throws IOException {
            if (isFirstDrawing && !isInLetter) scale.addPath(getLinePath(), false);
            super.strokePath();
        }

        /** Such a font has no size of its own. The narrowest letters are about a third as wide as their font is high. */
        @Override
        protected void showType3Glyph(Matrix place, PDType3Font font, int code, Vector advance) throws IOException {
            measure(place, font, code, 3 * Math.abs(advance.getX()));
            isInLetter = true;
            super.showType3Glyph(place, font, code, advance);
            isInLetter = false;
        }

        private void measure(Matrix place, PDFont font, int code, float height) throws IOException {
            if (!isFirstDrawing) return;
            // Letters can be read at half of their width.
            double size = height
                    * Math.min(
                            Math.hypot(place.getShearX(), place.getScaleY()),
                            2 * Math.hypot(place.getScaleX(), place.getShearY()));
            String meaning = font.toUnicode(code);
            if (meaning != null && SubstituteFonts.isBlank(meaning)) return;
            PDColor ink = getGraphicsState().getTextState().getRenderingMode().isFill()
                    ? getGraphicsState().getNonStrokingColor()
                    : getGraphicsState().getStrokingColor();
            scale.addLetter(size, place.transformPoint(height / 4, height / 4), ink.isPattern() ? -1 : ink.toRGB());
        }

        @Override
        protected void processType3Stream(PDType3CharProc letter, Matrix place) throws IOException {
            if (parsed.add(letter.getCOSObject())) StrictPdfParser.checkInlinePictures(letter);
            super.processType3Stream(letter, place);
        }

        @Override
        public void shadingFill(COSName gradient) throws IOException {
            hasTones = true;
            super.shadingFill(gradient);
        }

        @Override
        protected void showText(byte[] string) throws IOException {
            if (getGraphicsState().getTextState().getFont() == null) throw new HeldBack(Verdict.LETTERS_MISSING);
            super.showText(string);
        }

        @Override
        protected void showGlyph(Matrix place, PDFont font, int code, Vector advance) throws IOException {
            letters.append(Objects.requireNonNullElse(font.toUnicode(code), " "));
            super.showGlyph(place, font, code, advance);
        }

        @Override
        protected void showFontGlyph(Matrix place, PDFont font, int code, Vector advance) throws IOException {
            // Such as the words that have been recognised in a scan.
            if (getGraphicsState().getTextState().getRenderingMode() == RenderingMode.NEITHER) return;
            measure(place, font, code, 1);
            if (font.isDamaged()) throw new HeldBack(Verdict.LETTERS_MISSING);
            if (font.isEmbedded()) {
                checkEmbedded(font, code);
                super.showFontGlyph(place, font, code, advance);
                return;
            }
            Optional<SubstituteFonts.Glyph> found = substitutes.find(font, code);
            if (found.isEmpty()) return;
            SubstituteFonts.Glyph glyph = found.get();
            Matrix fitted = place.clone();
            float width = glyph.font().getWidth(glyph.code()) / 1000;
            if (width > advance.getX() && advance.getX() > 0) fitted.scale(advance.getX() / width, 1);
            super.showFontGlyph(fitted, glyph.font(), glyph.code(), advance);
        }

        private void checkEmbedded(PDFont font, int code) {
            BitSet codes = checked.computeIfAbsent(font, _ -> new BitSet());
            if (code < 0 || codes.get(code)) return;
            codes.set(code);
            var outlines = (PDVectorFont) font;
            String meaning = font.toUnicode(code);
            try {
                var _ = outlines.getNormalizedPath(code);
                if (meaning == null || SubstituteFonts.isBlank(meaning) || outlines.hasGlyph(code)) return;
            } catch (IOException _) {
                // Its outline is damaged.
            }
            throw new HeldBack(Verdict.LETTERS_MISSING);
        }

        @Override
        public void showAnnotation(PDAnnotation mark) throws IOException {
            if (mark.isHidden() || mark.isNoView() || "Popup".equals(mark.getSubtype())) return;
            boolean link = mark instanceof PDAnnotationLink;
            boolean box = "Square".equals(mark.getSubtype());
            if (link || (box && mark.getNormalAppearanceStream() == null)) drawBorder(mark);
            if (link && mark.getAppearance() == null) return;
            super.showAnnotation(mark);
            if (mark.getNormalAppearanceStream() != null) return;
            if (!(mark instanceof PDAnnotationWidget)) throw new HeldBack(Verdict.MAY_UNCOVER);
            if (showsSign(mark.getCOSObject())) throw new HeldBack(Verdict.NOT_DRAWN);
            drawBackground(mark);
        }

        /** Whether it is a box that is ticked, or a button with a caption. */
        private static boolean showsSign(COSDictionary widget) {
            if (!COSName.BTN.equals(ofField(widget, COSName.FT))) return false;
            if (ofField(widget, COSName.FF) instanceof COSNumber flags && (flags.intValue() & PUSH_BUTTON) != 0)
                return widget.getObjectFromPath("MK/CA") != null;
            // Each of a group's buttons has a state of its own, and all have the group's value.
            COSBase value =
                    widget.containsKey(COSName.AS) ? widget.getDictionaryObject(COSName.V) : ofField(widget, COSName.V);
            return isOn(widget.getDictionaryObject(COSName.AS)) || isOn(value);
        }

        private static boolean isOn(@Nullable COSBase state) {
            return (state instanceof COSName name && !name.getName().matches("|Off"))
                    || (state instanceof COSString text && !text.getString().matches("|/?Off"));
        }

        private static @Nullable COSBase ofField(COSDictionary widget, COSName key) {
            COSDictionary field = widget;
            for (int depth = 0; field != null && depth < MAX_FIELD_DEPTH; depth++) {
                if (field.containsKey(key)) return field.getDictionaryObject(key);
                field = field.getCOSDictionary(COSName.PARENT);
            }
            return null;
        }

        /** Of a field that shows nothing else. It covers whatever the page has there. */
        private void drawBackground(PDAnnotation field) {
            if (!(field.getCOSObject().getObjectFromPath("MK/BG") instanceof COSArray colour) || colour.size() == 0)
                return;
            if (colourOf(colour).getGreen() < 128) throw new HeldBack(Verdict.MAY_UNCOVER);
            Graphics2D canvas = canvasIn(colourOf(colour));
            canvas.fill(field.getRectangle().toGeneralPath());
            canvas.dispose();
            if (field.getCOSObject().getObjectFromPath("MK/BC") != null) drawBorder(field);
        }

        private Graphics2D canvasIn(Color colour) {
            var canvas = (Graphics2D) getGraphics().create();
            canvas.setClip(null);
            canvas.setPaintMode();
            canvas.setColor(colour);
            return canvas;
        }

        /** Viewers do not keep a border within its link or box, as PDFBox would, so a wide one is a cover. */
        private void drawBorder(PDAnnotation mark) {
            COSDictionary entries = mark.getCOSObject();
            float width = 1;
            if (entries.getDictionaryObject(COSName.BS) instanceof COSDictionary style) {
                width = style.getFloat(COSName.W, 1);
            } else if (entries.getDictionaryObject(COSName.BORDER) instanceof COSArray border) {
                width = border.size() > 2 && border.getObject(2) instanceof COSNumber number ? number.floatValue() : 0;
            }
            if (width <= 0) return;
            PDRectangle box = mark.getRectangle();
            Graphics2D canvas = canvasIn(
                    entries.getDictionaryObject(COSName.C) instanceof COSArray colour ? colourOf(colour) : Color.BLACK);
            canvas.setStroke(new BasicStroke(width));
            canvas.draw(
                    new Rectangle2D.Float(box.getLowerLeftX(), box.getLowerLeftY(), box.getWidth(), box.getHeight()));
            canvas.dispose();
        }

        /** Grey, RGB or CMYK, by the number of its parts. */
        private static Color colourOf(COSArray colour) {
            float[] parts = colour.toFloatArray();
            float[] rgb = new float[3];
            for (int i = 0; i < 3 && parts.length > 0; i++) {
                float part = parts[Math.min(i, parts.length - 1)];
                rgb[i] = Math.clamp(parts.length == 4 ? 1 - part - parts[3] : part, 0, 1);
            }
            return new Color(rgb[0], rgb[1], rgb[2]);
        }
    }
}
