/*
 * seats.pml, with clocks that go back: a host that has lost its view can begin a run that is below its last.
 * No key runs on two machines, and nothing is asserted of opening again, which takes a further run.
 *
 * Each of these removes one safeguard:
 *   ONE_ROUND  a host asks each other seat only once
 *   SAME_RUN   a run has no nonce, so that two starts can be the same
 */
#define WRONG_CLOCKS
#define SPARES 1
#include "seats.pml"
