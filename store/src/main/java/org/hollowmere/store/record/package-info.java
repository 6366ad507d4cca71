/** What the store holds, and how it is named and selected. It uses {@code wire}. */
package org.hollowmere.store.record;
