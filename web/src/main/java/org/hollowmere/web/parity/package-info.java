/**
 * Seeded runs of the shared code, each of which makes a report. TeaVM's class library has silent bugs, so {@code
 * web/test/parity.js} requires a tab to report exactly what the JVM does. None of this is in the source's page.
 */
package org.hollowmere.web.parity;
