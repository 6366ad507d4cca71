package org.hollowmere.cleaner.formats;

import java.util.Locale;
import org.hollowmere.text.Text;

/** What became of a file. Each has a text, {@code screening_NAME}, that names the cause and says what to do. */
public enum Verdict {
    CLEANED,
    /** Plain text shows all that it has. */
    NOTHING_FOUND,

    /** It is of no kind that is known, so nothing can be said of it. */
    UNKNOWN_KIND,
    /** An archive with a member of an unknown kind. */
    PARTLY_CLEANED,
    /** The cleaned copy has content that it does not show. */
    HIDDEN_CONTENT,
    /** What would be sent has a home folder, or a name that was among the hidden details of this file or another. */
    NAME_REMAINS,

    /** It cannot be read as what it seems to be. */
    NOT_CLEANED,
    LOCKED,
    TOO_LARGE,
    /** The program that reads its kind is not installed. */
    NO_CLEANER,
    /** This system has no folder in memory for that program to work in. */
    NO_MEMORY_FOLDER,
    OTHER_PICTURE,
    OTHER_DOCUMENT,
    OTHER_ARCHIVE,
    /** An archive of which nothing would be left. */
    ALL_HIDDEN,
    MAIL,
    /** They may be the evidence, or may name their owner, and only the owner knows which. */
    COMMENTS,
    /** It has a part that is not known to be either content or metadata. */
    UNKNOWN_PART,
    /** The cleaned copy still has an address that it does not show. */
    LINK_REMAINS,
    /** A PDF with files or recordings inside it, which pictures of its pages would lack. */
    HAS_FILES,
    /** A PDF with a mark that viewers draw differently, so that the copy could show what its owner sees covered. */
    MAY_UNCOVER,
    /** An animation with pixels that it does not show. */
    HIDDEN_PIXELS,
    LETTERS_MISSING,
    /** A PDF of which something other than letters could not be drawn. */
    NOT_DRAWN,
    /** The copy was compared with its original, and does not show or play the same. */
    DIFFERS,
    /** The copy has a part that is not on the list of those that it may have. */
    COPY_KEEPS_PART,
    /** A PDF with print that would be unreadable in the largest picture that can be made of its page. */
    SMALL_PRINT;

    /** Whether the file may be sent only on its owner's express word. */
    public boolean isHeldBack() {
        return compareTo(NOTHING_FOUND) > 0;
    }

    /** Whether it is held back only until its owner agrees to what the outcome says. Of any other, only the original can go. */
    public boolean awaitsConsent() {
        return isHeldBack() && compareTo(NAME_REMAINS) <= 0;
    }

    public String describe(Object... details) {
        return Text.of("screening_" + name().toLowerCase(Locale.ROOT), details);
    }
}
