# Restoring the only desk lost confirmed tips

    Findings: B7
    Status: fixed
    Test: ConversationTest, DeskRecoveryTest

A backup left out the prekeys on purpose, so with one journalist every tip that came after it was lost with the laptop.

The backup now has them. That alone covers only nine weeks, since later prekeys were drawn at random, and a restored desk that drew new ones
would lose tips again if the same backup were needed twice. So the prekeys come from a KDF chain with one step a week. Any backup or old
disk can make every later key, and nothing can make an earlier one again.

A second copy is still noticed. A backup has no generation, so a restored desk publishes the same keys under a higher one, and the original
warns of that. A desk no longer draws new keys when it is outranked, so two copies no longer lose tips to each other.

**The cost.** Someone with a backup and its passphrase could open nothing that the backup did not hold, unless they replaced the keys, which
was noticed. Now they can open all that is sealed to that journalist from five or six weeks before the backup until the journalist is
removed, and with a changed program nobody notices. The same goes for a seized disk and its passphrase, which used to give nine weeks in
silence. Letters from before that stay closed. Restoring no longer shuts a thief out; only removal does, and the guide says so. Starting a
new chain at each backup would end a thief's reading nine weeks after the next one, but an older backup would then lose tips.

`ConversationTest` required that a restored desk could not open a later tip. It now requires that it can.

On real processes, the review's restored desk now reads the later tip. That story also expected the words "could not open", which are no
longer true, and so are not said.

**Attacked.** By reading. The chain is HMAC with two labels, so a prekey gives neither its chain key nor another prekey. A chain key that has been
replaced can stay in SQLite's journal only until the next deletion, and erasing any prekey is one. An erased key is not made again
(`ConversationTest`). If the chain's record is damaged, or both clocks were weeks ahead, later keys are random, and older backups lack them; the
guide now says so. A backup that opens all later tips must do so for its thief too. A seized disk need not: a desk could draw prekeys at random, and leave
them with the hosts, sealed to a key that only backups have. That needs a new kind of item, and was not built.
