/** This router as others know it: its router info, and whether they can dial it. */
package org.hollowmere.core.netdb.membership.self;
