/** How an unlisted router calls others without showing them its address. It uses {@code rpc}. */
package org.hollowmere.core.netdb.membership.proxy;
