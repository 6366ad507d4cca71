/** The files of a letter: what they give away, their names, their bytes in order, and how a reader saves them. */
package org.hollowmere.newsroom.attachment;
