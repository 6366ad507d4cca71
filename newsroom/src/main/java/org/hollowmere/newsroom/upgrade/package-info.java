/**
 * Reads what earlier releases stored, and turns it into today's formats. No other package knows those formats, and
 * nothing here talks to an earlier program.
 */
package org.hollowmere.newsroom.upgrade;
