package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.hollowmere.cleaner.formats.XmlFilter.Action;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.safety.Cleaner;
import org.jsoup.safety.Safelist;
import org.jspecify.annotations.Nullable;

/** Cleans drawings and web pages that need no other file. */
final class Markup {
    private static final String SVG = "http://www.w3.org/2000/svg";
    private static final Pattern DRAWN = Pattern.compile(
            "svg|g|a|defs|symbol|use|switch|style|path|rect|circle|ellipse|line"
                    + "|poly(line|gon)|text|tspan|textPath|image|marker|pattern|mask|clipPath|(linear|radial)Gradient|stop|filter|fe[A-Z]\\w+");
    private static final Pattern NOT_DRAWN = Pattern.compile("metadata|title|desc|script|view");

    /** Editors keep the whole of their own file in "content". */
    private static final Pattern NOT_FOR_DRAWING = Pattern.compile("content|name|role|(data-|aria-|on).*");

    private static final Pattern OUTSIDE =
            Pattern.compile("\\b(href|src)\\s*=\\s*+[\"']?+(?!#|data:)|\\burl\\([\"']?+(?!#|data:|&quot;#)|@import");

    /** Its owner cannot have seen such a part, and to remove it would take a browser's knowledge of styles. */
    private static final Pattern SWITCHED_OFF =
            Pattern.compile("(?i)\\b(display|visibility)\\s*+[:=][\\s\"]*+(none|hidden|collapse)");

    /** What a browser does not show, or shows something else in place of. */
    private static final String NOT_PLAIN =
            "script, svg, math, object, input, textarea, select, [hidden], [popover], template,"
                    + " noscript, dialog:not([open]), details:not([open]), iframe, canvas, audio, video, datalist, noembed, noframes,"
                    + " meter, progress, bdo";

    /** Without their tags, the words of one would run into the next one's. */
    private static final String OTHER_BLOCKS =
            "section, article, header, footer, main, nav, aside, address, center, figure,"
                    + " figcaption, form, fieldset, legend, details, summary, dialog, hgroup, menu, search, dir";

    /** Word's own elements have a prefix, and a site's have a hyphen. Any other that HTML lacks may be a field of data. */
    private static final Pattern PLAIN_NAME = Pattern.compile("[^:#-]+");

    private Markup() {}

    static Copy cleanSvg(byte[] file, Cleaning cleaning) throws IOException {
        byte[] copy = XmlFilter.apply(file, new XmlFilter.Rules() {
            @Override
            public Action element(XMLStreamReader xml, int depth) {
                String name = xml.getLocalName();
                if (depth > 0
                        && (!SVG.equals(requireNonNullElse(xml.getNamespaceURI(), SVG))
                                || NOT_DRAWN.matcher(name).matches())) {
                    return Action.DROP;
                }
                if (DRAWN.matcher(name).matches()) return Action.KEEP;
                throw new HeldBack(Verdict.OTHER_PICTURE);
            }

            @Override
            public @Nullable String attribute(QName element, QName attribute, String value) throws IOException {
                String name = attribute.getLocalPart();
                if (name.equals("href") && value.startsWith("data:")) return cleanInline(value, cleaning);
                boolean drawn = attribute.getPrefix().isEmpty()
                        && !NOT_FOR_DRAWING.matcher(name).matches();
                if (drawn || name.equals("href") || name.equals("space")) return value;
                cleaning.add(name, value);
                return null;
            }
        });
        String text = new String(copy, UTF_8);
        if (OUTSIDE.matcher(text).find()) throw new HeldBack(Verdict.LINK_REMAINS);
        if (SWITCHED_OFF.matcher(text).find()) throw new HeldBack(Verdict.OTHER_PICTURE);
        inspectSvg(file, cleaning);
        return Copy.of("svg", copy);
    }

    private static void inspectSvg(byte[] file, Cleaning cleaning) throws IOException {
        try {
            new HiddenInSvg(cleaning).walk(file);
        } catch (XMLStreamException e) {
            throw new IOException("XML is malformed", e);
        }
    }

    /** Only text and tables are kept, so a page that shows anything else is held back. */
    static Copy cleanHtml(byte[] file, Cleaning cleaning) throws IOException {
        Document page = PageLetters.parse(file);
        page.select("meta[name]").forEach(field -> cleaning.add(field.attr("name"), field.attr("content")));
        if (!page.select("[href]:not([href^=#]), [src]").isEmpty()) throw new HeldBack(Verdict.LINK_REMAINS);
        Element unknown = page.selectFirst(NOT_PLAIN);
        if (unknown != null) throw new HeldBack(Verdict.OTHER_DOCUMENT).because("cause_element", unknown.tagName());
        for (Element element : page.getAllElements()) {
            if (!element.tag().isKnownTag()
                    && PLAIN_NAME.matcher(element.tagName()).matches())
                throw new HeldBack(Verdict.OTHER_DOCUMENT).because("cause_element", element.tagName());
        }
        List<PageRule> rules = PageRule.allOf(page);
        Optional<String> style = PageStyles.firstThatMatters(page, rules);
        if (style.isPresent()) throw new HeldBack(Verdict.OTHER_DOCUMENT).because("cause_style", style.get());
        PageLetters.checkFonts(page, rules);
        page.select("title, rp").remove();
        page.select(OTHER_BLOCKS).tagName("div");
        page.select("xmp, listing, plaintext").tagName("pre");
        PageLayout.spellOut(page, rules);
        cleaning.note("file_page");
        Safelist shown = Safelist.none()
                .addTags("h1 h2 h3 h4 h5 h6 p div br hr pre blockquote b i u s strike del ins em strong sub sup code"
                        .split(" "))
                .addTags("ul ol li dl dt dd table caption thead tbody tfoot tr th td q span small mark ruby rt"
                        .split(" "))
                .addAttributes(":all", "colspan", "rowspan", "start", "dir", "style")
                .addAttributes("ol", "type", "reversed")
                .addAttributes("li", "value");
        Document copy = new Cleaner(shown).clean(page);
        copy.charset(UTF_8);
        copy.outputSettings().prettyPrint(false);
        return Copy.of("html", ("<!DOCTYPE html>" + copy.outerHtml()).getBytes(UTF_8));
    }

    private static String cleanInline(String address, Cleaning cleaning) throws IOException {
        byte[] bytes = Base64.getMimeDecoder().decode(address.substring(address.indexOf(',') + 1));
        Format format = Format.of(bytes);
        if (format.family() != Format.Family.PICTURE) throw new HeldBack(Verdict.OTHER_PICTURE);
        Copy picture = Pictures.clean(bytes, format.ending(), true, cleaning);
        return "data:image/" + picture.ending().replace("jpg", "jpeg") + ";base64,"
                + Base64.getEncoder().encodeToString(picture.bytes());
    }
}
