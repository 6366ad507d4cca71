/**
 * Makes a copy of a file that has only what the file shows. A {@link org.hollowmere.cleaner.formats.Format} is
 * told by content, and its cleaner builds a new file from what it knows to be content. All but the types that a
 * {@link org.hollowmere.cleaner.formats.Report} needs run in a process of their own.
 */
package org.hollowmere.cleaner.formats;
