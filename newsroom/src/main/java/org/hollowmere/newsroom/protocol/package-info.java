/** What a newsroom keeps in the store, and how that is named and listed. It uses {@code format}. */
package org.hollowmere.newsroom.protocol;
