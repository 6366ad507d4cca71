/** The browser as a platform: each interface that the other modules leave open, on what {@code worker.js} offers. */
package org.hollowmere.web.browser;
