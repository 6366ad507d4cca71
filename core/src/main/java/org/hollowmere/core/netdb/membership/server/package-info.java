/** Answers other routers' questions, within a budget. It uses {@code gossip} and all below that. */
package org.hollowmere.core.netdb.membership.server;
