/** The operator's settings, from options and the TOML file. It uses {@code serve} and {@code traffic}. */
package org.hollowmere.daemon.config;
