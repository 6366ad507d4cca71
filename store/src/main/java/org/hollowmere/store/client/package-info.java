/** Writing to and reading from a group, and saying what is known. It uses {@code protocol}, and {@code disk} for one copy. */
package org.hollowmere.store.client;
