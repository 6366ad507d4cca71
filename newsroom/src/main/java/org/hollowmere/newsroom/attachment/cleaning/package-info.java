/**
 * Makes a copy of a file that has only what the file shows. A {@link org.hollowmere.newsroom.attachment.cleaning.Format} is
 * told by content, and its cleaner builds a new file from what it knows to be content. All but the types that a
 * {@link org.hollowmere.newsroom.attachment.cleaning.Report} needs run in a process of their own.
 */
package org.hollowmere.newsroom.attachment.cleaning;
