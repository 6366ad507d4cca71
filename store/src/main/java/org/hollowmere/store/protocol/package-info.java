/** What hosts are asked and what they answer, as in docs/protocol/store.md. It uses {@code record} and {@code group}. */
package org.hollowmere.store.protocol;
