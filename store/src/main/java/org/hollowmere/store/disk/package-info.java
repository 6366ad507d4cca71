/** One disk's records and chunks, and the policy that admits them. It uses {@code protocol} and {@code sql}. */
package org.hollowmere.store.disk;
