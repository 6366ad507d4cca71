/** Field types and labelled cryptography for the formats of the store and its clients. It uses {@code platform}. */
package org.hollowmere.store.wire;
