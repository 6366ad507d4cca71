/** Every sentence that sources and journalists are shown, and errors that say what to do. It uses no other module. */
package org.hollowmere.text;
