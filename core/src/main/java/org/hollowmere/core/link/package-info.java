/**
 * Encrypted, reliable UDP links between neighbouring routers, with their loss recovery and congestion control. It uses
 * {@code flow}, {@code env} and the packages below those. See docs/protocol/links.md.
 */
package org.hollowmere.core.link;
