/**
 * A terminal messenger. It reaches its router only through the public {@link org.hollowmere.client.Client}, and has no
 * cryptography of its own. See docs/protocol/chat.md.
 */
package org.hollowmere.chat;
