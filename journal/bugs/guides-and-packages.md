# Guides and packages did not do what they said

    Findings: J2, J3, J5, J7
    Status: fixed
    Test: ConfigDefaultsTest, GuidesIT, OperatingIT

- **J2. `card`, run as the .deb's user, made a second identity**, under `.local/share` in the service's directory, so a network built on those cards never formed. That user's default is now the service's directory.
  `card` says when it makes an identity, and both guides give the whole command.
- **J3. Sources were shut out when a network's first four servers were gone.** The guide collected only those cards. It now collects all. The servers themselves still start from four, since a router learns that it is reachable from a stranger.
  The message for an unreachable network names an old list as a cause.
- **J5. apt did not install a rebuilt package**, which had the same version. The version now ends in the time of the build.
- **J7.** `router` reads the package's list if none is named, except under `--testnet`. The guide no longer binds to the public address, which fails behind 1:1 NAT, and waits for `ready` and not for any answer. The error tables name a site that has just restarted.

**Cost.** Two builds of one commit give different .debs.

**Rerun.** The review's `real.sh`, changed to follow the new guides: the service's real home for J2, and every server's card for J3. As it was, it repeats the old steps, and still fails both. No .deb was installed, and the guide was not followed over SSH.

**The tests were seen to fail.** With only four cards collected (J3), `GuidesIT` fails. With no time in the version (J5), and with no packaged list (J7), `OperatingIT` does. J7's other three points are words in the guides, and have no test.
