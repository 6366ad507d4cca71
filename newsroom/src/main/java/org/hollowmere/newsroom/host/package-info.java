/**
 * A host: what it lets into the store, at what price and for how long, and what it tells its operator. It can open no
 * letter.
 */
package org.hollowmere.newsroom.host;
