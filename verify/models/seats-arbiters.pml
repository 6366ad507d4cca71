/*
 * seats.pml, where any host that is catching up may be an arbiter, as if it had no room to finish.
 * Likewise any empty disk may count as a donor.
 *
 * Each of these removes one safeguard:
 *   ANY_PRIMARY     the primary need not have caught up in the present view
 *   ARBITERS_MATCH  an arbiter names the third host's run
 */
#define ARBITERS
#define SPARES 1
#ifndef STARTS
#define STARTS 2
#endif
#include "seats.pml"
