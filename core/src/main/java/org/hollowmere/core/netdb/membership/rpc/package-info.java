/** Calls between routers, made directly or passed on for another. */
package org.hollowmere.core.netdb.membership.rpc;
