/**
 * Runs one router in a process: its event loop, its transport and its destinations. It uses the core, and {@code
 * problem}.
 */
package org.hollowmere.node;
