/** Who holds a group's three seats, and in which run. Everything here is signed. It uses {@code wire}. */
package org.hollowmere.store.group;
