# A reader at another router was shown a stream with a hole, and its ack erased what was missing

    Findings: new
    Status: fixed
    Test: HostedMailTest.aParcelThatWasOnItsWayWhenAPagePassedItComesBeforeItsSuccessor, MailboxStoriesTest.aHostThatWithholdsAParcelCannotHaveAReaderGoPastIt
    Found by: a model testing stored mail, at ca6302b1

One router was writing a long message, which short ones had overtaken. A reader at another got its first page then, and the next after the long message's successor was stored. It never saw the long one.
A hostile host could make the same hole, while the other signer was silent.

**Cause.** The pages of a listing are no snapshot, and nothing said that a parcel had one before it. A gap in `seq` is normal, after acks and repeats.

**Fix.** Each parcel names the one before it on its stream, as a drop's letters do. A listing that has not met that one asks the hosts. If it is stored, the listing goes back. If it is neither shown nor proven erased, the reader waits for the third host, unless the group has had a break since.
A parcel of nothing but repeats is no longer erased before those ahead of it, so an erasure stands for all before it. The search's model now checks each showing for holes.

Listing again from the first hole would need no new field, but would not stop the hostile host.

**Cost.** 20 bytes a parcel, and a round trip for each page on which another run's stream begins in the middle. Parcels of bac96f4a, and those that have moved from a file, name none.
