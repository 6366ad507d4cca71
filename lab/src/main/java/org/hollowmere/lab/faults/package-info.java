/** What the fault searches of the store and the newsroom share: their log, their driver, and a host that lies. */
package org.hollowmere.lab.faults;
