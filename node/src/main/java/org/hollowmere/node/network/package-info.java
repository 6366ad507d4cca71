/**
 * A program's network file: which of several it begins with, what it tells its user, and the mirrors that it may ask when no
 * router answers. {@code core.networkfile} has the format and its rules.
 */
package org.hollowmere.node.network;
