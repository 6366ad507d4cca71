package org.hollowmere.newsroom.attachment.cleaning;

import java.util.ArrayList;
import java.util.List;

/** Asks about white words on a slide if neither it nor any master has a colour or a picture that could lie behind them. */
final class WhiteOnSlides {
    private final List<String> words = new ArrayList<>();
    private boolean masterHasBackdrop;
    private boolean slideHasBackdrop;

    /** The masters must come first. */
    void onBackdrop(boolean ofMaster) {
        masterHasBackdrop |= ofMaster;
        slideHasBackdrop = true;
    }

    void onWhite(String text) {
        words.add(text);
    }

    void endSlide(Cleaning cleaning) {
        if (!slideHasBackdrop) words.forEach(text -> cleaning.ask(Hidden.TEXT, text));
        words.clear();
        slideHasBackdrop = masterHasBackdrop;
    }
}
