/**
 * The parts of the JDK that the page needs, and that TeaVM's class library lacks or has wrong. A class {@code
 * jdk.util.BrowserHexFormat} is compiled as {@code java.util.HexFormat}. Threads here switch only where they wait.
 */
package org.hollowmere.web.jdk;
