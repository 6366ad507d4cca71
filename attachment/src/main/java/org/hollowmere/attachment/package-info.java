/** A file that goes with a message: its bytes, its name, and how a reader saves it. */
package org.hollowmere.attachment;
