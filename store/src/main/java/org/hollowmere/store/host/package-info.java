/** A host: its seat, what it answers, and how it copies from the others. It uses {@code disk} and {@code client}. */
package org.hollowmere.store.host;
