# A made-up invitation hides a live address from the destination that is given it

    Findings: new
    Status: fixed
    Test: InvitedReadersTest

An invitation has a checksum, but no signature, so anyone can write one for any address. The socket takes it wherever it takes an address, even in a `send` that it then rejects.
From then on that destination looks the address up under the forger's secret, also when it is given the plain address. It gets `not_found` until it is opened again. A real invitation is displaced in the same way.

**Shown** in virtual time. **Only read:** the forger knows the blinded key, which nobody else asks for, and can choose one whose replica he runs. He would then see each time that the victim tries to reach that address.

It takes an application that passes a stranger's text as `to` or `address`, such as a bot that replies to an address in a message. The chat takes only drops' addresses. SOCKS gives each login a destination of its own. No private site is opened by it.

The cure is to keep an invitation with the stream or lookup that was given it. Forgetting one that has found nothing is not enough, since a private site may only be offline.

**Fix.** The site signs each invitation. The socket refuses any other, and a destination ignores it. A revoked reader's true invitation could still displace a good one, [which was mended later](online-address-is-not-found.md).

The signature first made an invitation too long for a SOCKS password. The site secret, which only locates the record, now has 128 bits.
