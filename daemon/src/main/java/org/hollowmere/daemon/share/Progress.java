package org.hollowmere.daemon.share;

/** What either end tells its user. */
public interface Progress {
    /** So many bytes have crossed, of so many. */
    void onBytes(long bytes, long total);

    void onNote(String note);
}
