/** Reads what earlier releases of the newsroom stored. Nothing here talks to an earlier program. */
package org.hollowmere.upgrade.newsroom;
