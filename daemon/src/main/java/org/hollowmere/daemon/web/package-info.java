/** Fills in the source's web page for one network. The module {@code web} builds the page, and nothing here depends on it. */
package org.hollowmere.daemon.web;
