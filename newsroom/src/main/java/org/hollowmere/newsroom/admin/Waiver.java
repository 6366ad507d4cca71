package org.hollowmere.newsroom.admin;

/** What a {@link Publication} need not wait for. None lets it undo another folder's changes that a host shows. */
public enum Waiver {
    NONE,
    /** Silent hosts are taken to be gone. One that answers leaves only once its mail has been copied. */
    SILENT_HOSTS,
    /** A hostile host can answer, and still keep the others from ever catching up. */
    ALL_HOSTS
}
