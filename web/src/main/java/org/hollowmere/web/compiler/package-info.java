/** Runs TeaVM, and tells it what to add and replace. None of this is in the page. */
package org.hollowmere.web.compiler;
