/** What differs between Linux, macOS and Windows. */
package org.hollowmere.node.system;
