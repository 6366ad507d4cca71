/** A source's files in a tab. The browser decodes and encodes pictures, and nothing else can be cleaned. */
package org.hollowmere.web.files;
