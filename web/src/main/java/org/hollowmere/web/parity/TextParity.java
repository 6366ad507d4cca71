package org.hollowmere.web.parity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.cleaner.formats.Format;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.newsroom.web.Templates;
import org.hollowmere.text.Text;

/** Regular expressions, encodings and templates. They decide which files are held back, and that text stays text. */
final class TextParity {
    private static final int SAMPLES = 1_500;
    private static final int MAX_PIECES = 8;

    /** Samples are made of these. */
    private static final List<String> PIECES = List.of(
            ("ÿØÿ|\u0089PNG|GIF89a|RIFF\0\0\0\0WEBP|II*\0|\0\0\0\u0018ftyp|heic|qt|mp42|PK\u0003\u0004|%PDF-1.7|1 0 obj|ÐÏ\u0011à|ID3\u0003"
                            + "|{\\rtf|%!PS|<?xml version='1.0'?>|<!-- a -->|<svg |<html>|<!DOCTYPE html>|<p>|adobe:ns:meta|{\"a\":|BEGIN:VCARD"
                            + "|From: a@b.example\n|To: c@d.example\n|Received: from x\n|Subject: s\n|Date: today\n|a,b\n|1;2\n|a\tb\n|\"|'|&|<|>"
                            + "|\n|\r\n|\r|\u0085|\u2028| |\u00a0|\0|\u001b[2J|\u202e|\u2067|\ufeff|\ufe0f|\udb40\udd00|🙂|é|e\u0301|ﬁ|Я|中|س|٣|İ"
                            + "|..|/|\\|-|.|con|file-12|.tar|.GZ|.jpg|$1|abandon |zoo |10")
                    .split("\\|", -1));

    private TextParity() {}

    static String run() {
        var report = new ArrayList<String>();
        RandomGenerator random = new Seeded();
        for (int i = 0; i < SAMPLES; i++) {
            var sample = new StringBuilder();
            for (int left = 1 + random.nextInt(MAX_PIECES); left > 0; left--)
                sample.append(PIECES.get(random.nextInt(PIECES.size())));
            report.add(orFailure(() -> describe(sample.toString())));
        }
        // The two engines of regular expressions use their stacks differently.
        for (String piece : PIECES) {
            for (String start : List.of("", "<"))
                report.add(piece + " "
                        + orFailure(
                                () -> formatOf(start + piece.repeat(Format.PREFIX_LENGTH / piece.length()), UTF_8)));
        }
        for (long bytes = 1; bytes < 1L << 34; bytes = bytes * 7 + 3)
            report.add(Text.size(bytes) + " " + Text.clock(Duration.ofSeconds(bytes % 1_000)));
        return String.join("\n", report.stream().map(TextParity::escaped).toList());
    }

    private static String orFailure(Supplier<String> line) {
        try {
            return line.get();
        } catch (RuntimeException | StackOverflowError e) {
            return "It threw " + e;
        }
    }

    private static String describe(String sample) {
        byte[] bytes = sample.getBytes(UTF_8);
        var sum = new CRC32C();
        sum.update(bytes, 0, bytes.length);
        return String.join(
                " | ",
                sample,
                Long.toString(sum.getValue()),
                formatOf(sample, UTF_8),
                formatOf(sample.replaceAll("[^\\x00-\\xff]", "?"), ISO_8859_1),
                formatOf("\ufeff" + sample, UTF_16LE),
                Text.printable(sample),
                FileNames.harmless(List.of(sample, sample)).toString(),
                FileNames.forSaving(sample, 1),
                mistakeIn(sample),
                Templates.render(
                        "web/problem", Json.object("problem", Json.object("what", sample, "hint", "", "about", ""))));
    }

    private static String formatOf(String content, Charset charset) {
        Format format = Format.of(content.getBytes(charset));
        return format.family() + " " + format.ending();
    }

    private static String mistakeIn(String phrase) {
        try {
            return Phrase.parse(phrase).revealText();
        } catch (Phrase.Mistyped e) {
            return e.mistake + " " + e.number;
        }
    }

    private static String escaped(String line) {
        var ascii = new StringBuilder();
        line.chars()
                .forEach(each -> ascii.append(
                        each >= ' ' && each <= '~' && each != '<' && each != '&'
                                ? String.valueOf((char) each)
                                : "\\" + Integer.toHexString(each) + ";"));
        return ascii.toString();
    }
}
