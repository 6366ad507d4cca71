/** A router with one address, for web applications. Its other half is {@code sdk.js}, and sdk/web/README.md describes it. */
package org.hollowmere.web.sdk;
