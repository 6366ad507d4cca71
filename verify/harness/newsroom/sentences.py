"""The words by which the harness knows what a person was told. The self-test checks that the program still has them."""

MAYBE_MORE, MAY_HAVE_LOST, UNOPENED = "there may be more", "may have lost", "could not open"
BEHIND, SWITCH_OFF = "not caught up with the other hosts", "Switch it off"
HAS_TWIN, HANDING_OVER = "Another machine runs with this host", "may hold mail that the other hosts lack"
NOT_BELIEVED = "one alone is not believed", "cannot yet tell whether they are up to date"
IN_USE, DESK_DAMAGED, NOTICE = "open in another program", "Cannot use", "Something may be waiting"

TWO_COPIES = "Sent. Two of the newsroom’s servers have confirmed it", "Sent. Two hosts have confirmed it"
ONE_COPY = "Sent, but only one", "Sent. It is on two disks, not yet confirmed"
READERS, PROVISIONAL = "only these people can open it: ", "That list of people could not be checked"
UNCHECKED_ROSTER = "cannot check that their list of journalists is up to date"
ONE_ROSTER = "Not all of the newsroom’s servers are answering"
NOT_SENT = "Nothing was sent", "nothing was sent", "was not sent", "have refused yours", "refused the message"
MAY_HAVE_ARRIVED, IN_DOUBT = "may have arrived", "If the reply is there, it will be sent"
REPLY_KEPT = "it has been kept, and will be sent whenever this desk fetches"
REPLY_PENDING, DELETE_PENDING = "not yet on two hosts", "confirmed a deletion"

NOTHING_STORED, REPLY_CAN_BE_LOST = "Nothing is stored", "A reply can be lost"
REPLY_WITHHELD, NO_REPLY = "A reply may be waiting", "No reply is waiting"
TIP_COUNT, STORED_COUNT = "known to have reached the newsroom’s servers: ", "Still stored there, with any files: "
ERASED_HERE, ERASED_ON_HOSTS = "erased from this computer", "The hosts have erased it too"
NOTHING_DELETED, REPLIES_HIDDEN = "so nothing was deleted", "Some replies are not shown"
FILES_MISSING = "Some files could not be fetched", "Some files have not been fetched"
FILES_LOST, FILES_DELETED = "No host has all the files", "This reply’s files have been deleted"
LOST_LETTERS, HOSTS_FILLING = "may have lost messages and replies", "Delete what you have dealt with"
NOT_A_READER = "not in the newsroom", "Messages that this desk could not open"
IF_BEFORE = ". If you wrote before then, they may have lost"
ONLY_TWO_HOSTS = "The group has only two hosts, and stops when either does."
AUTHOR_HAS_LEFT = "not one of this newsroom"
WRONG_DATE = "This device’s date is"

# Nothing that a load does can make these true.
NEVER_TRUE = (
    "journalists is ready",
    "has not signed",
    "keys in your name",
    "out of date since",
    "A file has changed since it was attached",
)
# True during a fault, and to be gone after it.
PASSING = MAYBE_MORE, REPLY_PENDING, DELETE_PENDING, "has not caught up", ONE_ROSTER, PROVISIONAL, UNCHECKED_ROSTER
