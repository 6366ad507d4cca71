/*
 * facts.pml, with a host that lies, and two connections. Its header lists the safeguards of both.
 */
#define LIAR
#include "facts.pml"
