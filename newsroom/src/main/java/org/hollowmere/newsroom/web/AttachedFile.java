package org.hollowmere.newsroom.web;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.cleaner.Screening;
import org.hollowmere.cleaner.formats.Finding;
import org.hollowmere.client.Json;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/**
 * A file that has been attached to a message. The browser holds the original, and the program any cleaned copy.
 * The {@code number} in its neutral name is its present place in the list, since a gap would show that one was left out.
 *
 * @param id never used twice, so that an outdated page cannot mean another file by it
 * @param choices those of {@link #CHOICES} that are ticked, for a page that is loaded again
 */
record AttachedFile(int id, String name, long length, Screening screening, Set<String> choices) {
    private static final List<String> CHOICES = List.of("original", "own-name", "agreed");
    private static final int MAX_FIELDS = 100;

    /**
     * What to send, by the choices in the page's form. It fails rather than leave the file out, or send one that is
     * held back.
     */
    Attachment toSend(int number, WebRequest form, BrowserFiles browser) throws IOException, Problem {
        boolean original = isChosen(form, "original");
        if ((original || screening.cleaned().isEmpty()) && !isChosen(form, "held"))
            throw Text.problem("file_lost", name);
        boolean agreed = screening.verdict().awaitsConsent() && isChosen(form, "agreed");
        if (screening.isHeldBack() && !original && !agreed) throw whyHeldBack();
        return screening.toSend(browser.file(id, name, length), number, original, isChosen(form, "own-name"));
    }

    Problem whyHeldBack() {
        return screening.verdict().awaitsConsent()
                ? Text.problem("not_agreed", name, Text.of("file_agree"))
                : Text.problem("held_back", name);
    }

    AttachedFile withChoicesOf(WebRequest form) throws IOException {
        var ticked = new HashSet<String>();
        for (String choice : CHOICES) {
            if (isChosen(form, choice)) ticked.add(choice);
        }
        return new AttachedFile(id, name, length, screening, ticked);
    }

    boolean sendsOriginal() {
        return choices.contains("original");
    }

    /** More is now known of it than its owner agreed to. */
    AttachedFile withQuestion(Screening fuller) {
        var kept = new HashSet<>(choices);
        kept.remove("agreed");
        return new AttachedFile(id, name, length, fuller, kept);
    }

    boolean hasNewQuestion() {
        return !screening.namesOfOthers().isEmpty() && !choices.contains("agreed");
    }

    /** Consent to send what one version gives away says nothing of another. */
    Set<String> choicesFor(Screening again) {
        return again.version().isSameAs(screening.version()) ? choices : Set.of();
    }

    /** A page that has been loaded again no longer {@code holds} the files that were picked in it. */
    Map<String, Object> describe(int number, boolean holds) {
        Map<String, Object> values = Json.object("file", id, "name", name, "length", length, "size", Text.size(length));
        boolean cleaned = screening.cleaned().isPresent();
        values.putAll(Json.object("holds", holds, "lost", !holds && !cleaned, "cleaned", cleaned));
        values.putAll(Json.object("held_back", screening.isHeldBack(), "outcome", screening.outcome()));
        values.putAll(Json.object("summary", screening.summary(), "examples", screening.examples()));
        values.put("sent_as", Text.of("screening_sent_as", screening.neutralName(number, false)));
        values.put("original_sent_as", Text.of("screening_sent_as", screening.neutralName(number, true)));
        boolean original = choices.contains("original");
        values.putAll(Json.object("original", original, "own_name", choices.contains("own-name")));
        boolean asks = screening.verdict().awaitsConsent();
        values.putAll(Json.object("asks", asks, "question", valueOf("agreed"), "agreed", choices.contains("agreed")));
        values.put("agreed_outcome", screening.outcome().replace(Text.of("file_until_agreed"), Text.of("file_agreed")));
        values.put("offers_original", original || (holds && (cleaned || (screening.isHeldBack() && !asks))));
        List<String> fields = screening.findings().stream()
                .filter(finding -> !finding.value().isEmpty())
                .sorted(Comparator.comparing(Finding::kind))
                .limit(MAX_FIELDS)
                .map(finding -> finding.field() + ": " + finding.value())
                .toList();
        values.putAll(Json.object("fields", fields, "has_fields", !fields.isEmpty()));
        return values;
    }

    private boolean isChosen(WebRequest form, String choice) throws IOException {
        return form.fields(choice).contains(valueOf(choice));
    }

    /** An outdated page cannot agree to a question that it has not shown. */
    private String valueOf(String choice) {
        return choice.equals("agreed") ? id + "." + screening.namesOfOthers().size() : Integer.toString(id);
    }
}
