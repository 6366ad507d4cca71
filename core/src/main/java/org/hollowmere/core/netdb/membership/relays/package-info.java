/** The relays that a router lists or knows of, and their promotion. It uses {@code trust} and {@code self}. */
package org.hollowmere.core.netdb.membership.relays;
