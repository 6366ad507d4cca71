"""Promise 2: what relays hold names no destination. In the small network every router hosts, so it is not judged."""

from audit.record import AuditRecord
from common.record import index
from common.rules import Cases, Registrar, Weight

searched = Registrar("audit")


@searched("R57 secret-found")
def nothing_found(h: AuditRecord) -> Cases:
    return ((not e.found, e, e.place, e.file, e.found[:5]) for e in h.of["search"] if not e.control)


@searched("R57 search-is-blind", weight=Weight.PRECONDITION)
def search_works(h: AuditRecord) -> Cases:
    places = index(h.of["search"], lambda e: e.place)
    for place, searches in places.items():
        yield any(e.size for e in searches if not e.control), f"no {place} was read"
    for place, secret in ("heap", "address"), ("heap", "seed"), ("disk", "seed"):
        found = (
            label.startswith(f"plain{e.router} {secret} as") for e in places[place] if e.control for label in e.found
        )
        yield any(found), f"a destination's {secret} was not found in its own router's {place}"
