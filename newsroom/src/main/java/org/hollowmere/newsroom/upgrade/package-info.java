/** What the newsroom needs to know of the data that earlier releases stored. The module {@code upgrade} reads their formats. */
package org.hollowmere.newsroom.upgrade;
