/**
 * The formats of what streams send inside garlic.
 */
package org.hollowmere.core.stream.wire;
