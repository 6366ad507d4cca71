/** The proof of work with which strangers pay for space on hosts. It uses {@code wire} and {@code record}. */
package org.hollowmere.store.work;
