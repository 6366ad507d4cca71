/*
 * seats.pml, with a third host that lies: it can hide neither a record that the two honest hosts confirmed, nor its loss.
 * No host is replaced, since the liar is the one fault that a replacement can bear.
 *
 * Each of these removes one safeguard:
 *   LIARS_RECEIPT   two answers count as a whole read, although one of the two receipts may be the liar's
 *   EARLIER_OF_TWO  of two hosts' unbroken_since, a reader takes the earlier
 */
#define LIAR
#define STARTS 5
#define SPARES 1
#include "seats.pml"
