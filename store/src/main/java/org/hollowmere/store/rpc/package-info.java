/** Requests and responses on a destination's streams. It uses {@code platform}. */
package org.hollowmere.store.rpc;
