/** The files of a letter: joined in order, encrypted, and fetched from the hosts. */
package org.hollowmere.newsroom.attachment;
