# Twelve datagrams a second kept long messages out

    Findings: D7
    Status: fixed
    Test: HoardingTest

**How it showed.** None of 15 messages of 256 KiB was delivered beside a peer that sent 11 KB a second.

**Cause.** A stream whose next message was refused got new credit, and kept the 1 MiB that it had reserved for a later one.

**Cure.** It now gives up those reservations. They do not count as unused, or an honest crowd would turn reserving off.
A sibling went with it: any fragment lifted a stream out of *behind* for a moment, and the attacker could start the sweep in that moment.
Arrears must now be made up, and each limit has its own sweep.

**Cost.** An honest sender that has stalled for over 8 s stays behind until it has caught up, which matters only while memory is short.
A peer that really sends 140 KB a second is still no different from six slow senders. Only virtual time was run, as in the review.

**Attacked.** By reading. A stream whose next message is refused still keeps what has really arrived of later ones, for up to 60 s. By arithmetic that may halve
the 140 KB a second, but nothing cheaper was found.
