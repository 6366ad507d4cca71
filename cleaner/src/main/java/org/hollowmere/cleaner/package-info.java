/** Tells what a file gives away, and has a process of its own make a copy without that. */
package org.hollowmere.cleaner;
