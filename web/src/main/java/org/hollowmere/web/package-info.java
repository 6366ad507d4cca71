/**
 * The source's program in a browser's tab. It serves the newsroom's own source pages from a web worker. Nothing here has
 * a rule of the protocol, a wait or a consent: docs/web-page.md says what is where.
 */
package org.hollowmere.web;
